"""A command at its thread limit succeeds, or exits with code 1 and a message. It does not abort."""

from concurrent.futures import ThreadPoolExecutor

from cluster import KEY_FILE, REPOSITORY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from readpath_support import write_random_image
from service_account import SERVICE_ID, use_service_account

SOURCE_PATH = WORK_DIRECTORY / "source.raw"


def run_with_limit(thread_count, *arguments):
    return run_program("setpriv", f"--reuid={SERVICE_ID}", f"--regid={SERVICE_ID}", "--clear-groups",
                       "prlimit", f"--nproc={thread_count}", "--core=0", WORK_DIRECTORY / "bootcache", *arguments,
                       "--repository", REPOSITORY, "--key-file", KEY_FILE, check=False)


def run_commands(thread_count):
    publish_arguments = ("image", "publish", f"image{thread_count}", SOURCE_PATH, "--format", "raw")
    return [run_with_limit(thread_count, *arguments) for arguments in (("image", "list"), publish_arguments)]


def run_check():
    use_service_account(Cluster(1))
    write_random_image(SOURCE_PATH, "image", 64)
    run_program("chown", "-R", SERVICE_ID, SOURCE_PATH, REPOSITORY)
    for result in run_commands(4096):
        assert_control(result.returncode == 0, f"below the limit: {result}")
    with ThreadPoolExecutor(8) as executor:
        results = sum(executor.map(run_commands, range(1, 33, 4)), [])
    for result in results:
        assert_property(result.returncode == 0 or (result.returncode == 1 and result.stderr), str(result))
    return f"exit_codes={[result.returncode for result in results]}"
