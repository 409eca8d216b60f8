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
from collections.abc import Callable
from pathlib import Path

from array_machine import ArrayMachine
from bundle import create_bundle, select_bundle
from host_machine import HostMachine
from machine import LOG_FORMAT, Machine
from report import write_reports
from repositories import Publisher, list_missing_layers
from series import Step, plan_steps

NAMESPACE_VARIABLE = "SITE_STORM_HAS_MOUNT_NAMESPACE"
STEP_HELP = """STATE[,WORKLOAD][,PRODUCT][,FRONTEND][,KEY=VALUE]... The states are cold, profiled,
prepared, control and limit. The keys in seconds are first (of the window), setup (before the first
power-on), timeout (after the last one), patch (prepared dense: before the first power-on) and
restart (prepared: before that). The others are desktops, and scan and update (MiB per desktop). The
faults are kill-tenth=T, restart-all=T, pause-array=T+N, pause-nodes=T+N and external=T+N, from
second T of the storm for N seconds."""
MACHINE_TYPES: dict[str, Callable[[argparse.Namespace], Machine]] = {
    "publish": Publisher, "array": ArrayMachine, "host": HostMachine}


class ArgumentParser(argparse.ArgumentParser):
    def convert_arg_line_to_args(self, arg_line: str) -> list[str]:
        return shlex.split(arg_line, comments=True)


def create_parser() -> ArgumentParser:
    parser = ArgumentParser(prog="site_storm", description=__doc__, fromfile_prefix_chars="@")
    add = parser.add_argument
    add("command", choices=["schedule", "bundle", *MACHINE_TYPES, "report"])
    add("steps", nargs="+", metavar="STEP", help=STEP_HELP)
    add("--product", action="append", required=True, metavar="NAME=PROGRAM",
        help="a build of bootcache; repeatable, and the first is the steps' default")
    add("--bench", default=Path(__file__).parents[2] / "build/bin/bootcache-bench",
        type=Path, help="default: build/bin/bootcache-bench")
    add("--bundle-directory", type=Path,
        help="`bundle` copies the programs here, and the other commands run those copies")
    add("--key-file", type=Path, help="the same cluster key on every machine")
    add("--index", type=int, default=0, help="of this host or array machine, from 0")
    add("--start-at", type=int, default=0, help="of the first step's setup, in seconds since 1970")
    for role, count in (("host", 150), ("array", 5)):
        add(f"--{role}s", type=int, default=count, help="default: %(default)s")
        add(f"--{role}-address", default=f"{role}-{{}}", metavar="PATTERN",
            help="a name or address with {} for the machine's number (default: %(default)s)")
        add(f"--first-{role}-number", type=int, default=0, help=f"the number of {role} 0")
    add("--nodes", type=int, help="only so many hosts, the first ones, have a node (default: all)")
    add("--satellite-hosts", type=int, default=0, help="so many, the last ones, form a second site")
    add("--versions", type=int, help="of each image (default: as in bootcache-bench)")
    add("--port", type=int, default=7100, help="the first of five ports (default: %(default)s)")
    add("--work-directory", type=Path, default=Path("/var/tmp/site-storm"),
        help="for sockets, image files and whole logs (default: %(default)s)")
    add("--repository-directory", type=Path,
        help="from `publish`, for array machine 0 (default: in --work-directory)")
    add("--data-directory", type=Path, help="for overlays and caches (default: --work-directory)")
    add("--output-directory", type=Path, default=Path("."), help="for results and reports")
    add("--input-directory", type=Path, action="append", default=[],
        help="report: has the machines' output directories, at any depth; repeatable")
    add("--scale", default="full", help="as in bootcache-bench (default: %(default)s)")
    for name, default in (("desktops", 6000), ("window", 240), ("array-reads-per-second", 15000),
                          ("array-threads", 4)):
        add(f"--{name}", type=int, default=default, help="default: %(default)s")
    for name in ("workload", "replay", "agent", "node"):
        add(f"--{name}-argument", action="append", default=[],
            help=f"one more {name} option, as in --{name}-argument=--name=value; repeatable")
    return parser


def print_schedule(steps: list[Step]) -> None:
    """The times are in seconds since 1970, or from the start without --start-at."""
    print(f"{'Step':<56}{'Setup':>12}{'Start':>12}{'End':>12}")
    for step in steps:
        print(f"{step.name:<56}{step.setup_time:>12}{step.start_time:>12}{step.end_time:>12}")
        if step.patch_time:
            print(f"  {'patch':<66}{step.patch_time:>12}")
        for fault in step.faults:
            print(f"  {fault.name:<66}{fault.start_time:>12}{fault.end_time:>12}")


def enter_namespaces(has_private_network: bool) -> None:
    """Restart this program with private mounts, so that its /etc/hosts affects nobody else."""
    if os.environ.pop(NAMESPACE_VARIABLE, None):
        return
    flags = [] if os.geteuid() == 0 else ["--map-root-user"]
    flags += ["--net"] if has_private_network else []
    os.execvpe("unshare", ["unshare", "--mount", *flags, sys.executable, *sys.orig_argv[1:]],
               os.environ | {NAMESPACE_VARIABLE: "1"})


def run_machine(options: argparse.Namespace, steps: list[Step]) -> bool:
    enter_namespaces(has_private_network=options.command == "publish")
    os.environ["BOOTCACHE_CONFIG"] = os.devnull
    # The other messages go only to the steps' logs.
    error_handler = logging.StreamHandler()
    error_handler.setLevel(logging.ERROR)
    logging.basicConfig(format=LOG_FORMAT, level=logging.INFO, handlers=[error_handler])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    machine = MACHINE_TYPES[options.command](options)
    try:
        return machine.run_series(steps)
    finally:
        machine.kill_processes()


def main() -> int:
    parser = create_parser()
    options = parser.parse_intermixed_args()
    options.products = {name: Path(program).absolute() for name, _, program
                        in (product.partition("=") for product in options.product)}
    options.nodes = options.hosts if options.nodes is None else options.nodes
    if options.bundle_directory and options.command != "bundle":
        select_bundle(options)
    for program in (options.bench, *options.products.values()):
        if not program.is_file():
            parser.error(f"'{program}' is not a program; see --bench, --product NAME=PROGRAM and "
                         "--bundle-directory")
    try:
        steps = plan_steps(options)
    except ValueError as error:
        parser.error(str(error))
    if options.command == "schedule":
        print_schedule(steps)
    elif options.command == "bundle":
        if not options.bundle_directory:
            parser.error("bundle requires --bundle-directory")
        create_bundle(options)
    elif options.command == "report":
        write_reports(options, steps)
    elif not options.key_file:
        parser.error(f"{options.command} requires --key-file")
    elif options.command != "publish" and not options.start_at:
        parser.error(f"{options.command} requires --start-at")
    elif (options.command, options.index) == ("array", 0) and (
            missing_layers := list_missing_layers(options, steps)):
        parser.error(f"{missing_layers[0]} is missing; run `publish` with these options")
    else:
        return 0 if run_machine(options, steps) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
