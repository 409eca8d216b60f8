"""The command line. Each field of a command's options class is an option."""

import argparse
import dataclasses
import sys
from collections.abc import Callable
from typing import Any

from .administrator import AdministratorOptions, run_administrator
from .array_server import ArrayOptions, run_array
from .checker import CheckerOptions, check_record
from .desktop import RecorderOptions
from .local_driver import LocalOptions, run_local_audit
from .recorder import run_recorder
from .report import Report

COMMANDS: dict[str, tuple[Any, Callable[[Any], Report | None]]] = {
    "local": (LocalOptions, run_local_audit),
    "array": (ArrayOptions, run_array),
    "administer": (AdministratorOptions, run_administrator),
    "record": (RecorderOptions, run_recorder),
    "check": (CheckerOptions, check_record),
}


def add_option(parser: argparse.ArgumentParser, field: "dataclasses.Field[Any]") -> None:
    name = "--" + field.name.replace("_", "-")
    if field.default is dataclasses.MISSING:
        parser.add_argument(name, type=field.type, required=True)
    elif field.type is bool:
        parser.add_argument(name, action=argparse.BooleanOptionalAction, default=field.default)
    else:
        parser.add_argument(name, type=field.type, default=field.default,
                            help="default: %(default)s")


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/audit/run", epilog="Times are in seconds.")
    subparsers = parser.add_subparsers(dest="command", required=True)
    for name, (options_class, function) in COMMANDS.items():
        subparser = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        for field in dataclasses.fields(options_class):
            add_option(subparser, field)
    arguments = vars(parser.parse_args())
    options_class, function = COMMANDS[arguments.pop("command")]
    report = function(options_class(**arguments))
    if report is None:
        return 0
    print(report.format_text())
    return 1 if report.violations else 0


sys.exit(main())
