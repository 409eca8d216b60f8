"""Runs a series of storms on separate machines, which share nothing but their clocks.

Every command takes the same site options and steps; @FILE reads arguments from a file.
docs/benchmarking.md describes the procedure.
"""

import argparse
import logging
import os
import shlex
import signal
import sys
from pathlib import Path

from array_machine import ArrayMachine
from host_machine import HostMachine
from report import write_reports
from series import Step, plan_steps

NAMESPACE_VARIABLE = "SITE_STORM_HAS_MOUNT_NAMESPACE"
STEP_HELP = """STATE[,WORKLOAD][,PRODUCT][,FRONTEND][,KEY=SECONDS]... The states are cold, profiled,
prepared, control and limit. The keys are first (of the window), setup (before the first power-on),
timeout (after the last one) and restart (prepared: before the first power-on)."""


class ArgumentParser(argparse.ArgumentParser):
    def convert_arg_line_to_args(self, arg_line: str) -> list[str]:
        return shlex.split(arg_line, comments=True)


def create_parser() -> ArgumentParser:
    parser = ArgumentParser(prog="site_storm", description=__doc__, fromfile_prefix_chars="@")
    add = parser.add_argument
    add("command", choices=["schedule", "publish", "array", "host", "report"])
    add("steps", nargs="+", metavar="STEP", help=STEP_HELP)
    add("--product", action="append", required=True, metavar="NAME=PROGRAM",
        help="a build of bootcache; repeatable, and the first is the steps' default")
    add("--bench", default=Path(__file__).parents[2] / "build/bin/bootcache-bench",
        type=Path, help="default: build/bin/bootcache-bench")
    add("--key-file", type=Path, help="the same cluster key on every machine")
    add("--index", type=int, default=0, help="of this host or array machine, from 0")
    add("--start-at", type=int, default=0, help="of the first step's setup, in seconds since 1970")
    for role, count in (("host", 150), ("array", 5)):
        add(f"--{role}s", type=int, default=count, help="default: %(default)s")
        add(f"--{role}-address", default=f"{role}-{{}}", metavar="PATTERN",
            help="a name or address with {} for the machine's number (default: %(default)s)")
        add(f"--first-{role}-number", type=int, default=0, help=f"the number of {role} 0")
    add("--port", type=int, default=7100, help="the first of five ports (default: %(default)s)")
    add("--work-directory", type=Path, default=Path("/var/tmp/site-storm"),
        help="for repositories, sockets and whole logs (default: %(default)s)")
    add("--data-directory", type=Path, help="for overlays and caches (default: --work-directory)")
    add("--output-directory", type=Path, default=Path("."), help="for results and reports")
    add("--input-directory", type=Path, action="append", default=[],
        help="report: has the machines' output directories, at any depth; repeatable")
    add("--scale", default="full", help="as in bootcache-bench (default: %(default)s)")
    for name, default in (("desktops", 6000), ("window", 240), ("array-reads-per-second", 15000),
                          ("array-threads", 4)):
        add(f"--{name}", type=int, default=default, help="default: %(default)s")
    for name in ("workload", "agent", "node"):
        add(f"--{name}-argument", action="append", default=[],
            help=f"one more {name} option, as in --{name}-argument=--name=value; repeatable")
    return parser


def print_schedule(steps: list[Step]) -> None:
    print(f"{'Step':<48}{'Setup':>7}{'Start':>7}{'End':>7}  (seconds from --start-at)")
    for step in steps:
        times = (step.setup_time, step.start_time, step.end_time)
        print(f"{step.name:<48}" + "".join(f"{time - steps[0].setup_time:>7}" for time in times))


def enter_mount_namespace() -> None:
    """Restart this program with private mounts, so that its /etc/hosts affects nobody else."""
    if os.environ.pop(NAMESPACE_VARIABLE, None):
        return
    mapping = [] if os.geteuid() == 0 else ["--map-root-user"]
    os.execvpe("unshare", ["unshare", "--mount", *mapping, sys.executable, *sys.orig_argv[1:]],
               os.environ | {NAMESPACE_VARIABLE: "1"})


def run_machine(options: argparse.Namespace, steps: list[Step]) -> bool:
    if options.command != "array":
        enter_mount_namespace()
    logging.basicConfig(format="%(asctime)s %(message)s", level=logging.INFO)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    machine = HostMachine(options) if options.command == "host" else ArrayMachine(options)
    try:
        if options.command == "publish" and isinstance(machine, ArrayMachine):
            machine.publish_repositories(steps)
            return True
        return machine.run_series(steps)
    finally:
        machine.kill_processes()


def main() -> int:
    parser = create_parser()
    options = parser.parse_intermixed_args()
    options.products = {name: Path(program).absolute() for name, _, program
                        in (product.partition("=") for product in options.product)}
    for program in (options.bench, *options.products.values()):
        if not program.is_file():
            parser.error(f"'{program}' is not a program; see --bench and --product NAME=PROGRAM")
    try:
        steps = plan_steps(options)
    except ValueError as error:
        parser.error(str(error))
    if options.command == "schedule":
        print_schedule(steps)
    elif options.command == "report":
        write_reports(options, steps)
    elif not options.key_file:
        parser.error(f"{options.command} requires --key-file")
    elif options.command != "publish" and not options.start_at:
        parser.error(f"{options.command} requires --start-at")
    else:
        return 0 if run_machine(options, steps) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
