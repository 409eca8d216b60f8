"""Runs each fault case through `run`. A case of an open bug may fail, but only for its promise."""

import os
import subprocess
from pathlib import Path

import pytest
from releases import get_release_program

FAULTS_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = FAULTS_DIRECTORY.parents[1]
CASE_PATHS = {path.stem: path for path in sorted(FAULTS_DIRECTORY.glob("cases/*.py"))}
RELEASE_VARIABLES = {f"BINARY_0_{minor}": f"0.{minor}.0" for minor in range(1, 5)}


class PromiseViolation(Exception):
    """The case's controls passed, and the product violated its promise."""


def read_case_list(file_name):
    """Return the words that follow each case's name in the file."""
    lines = (FAULTS_DIRECTORY / file_name).read_text().splitlines()
    rows = [line.split() for line in lines if line and not line.startswith("#")]
    assert {row[0] for row in rows} <= set(CASE_PATHS), f"{file_name} names an unknown case"
    return {row[0]: row[1:] for row in rows}


EXPECTED_FAILURES = read_case_list("expected_failures.txt")
TIMED_CASES = read_case_list("timed_cases.txt")
SLOW_CASES = read_case_list("slow_cases.txt")


def make_parameter(name):
    marks = [pytest.mark.timed] if name in TIMED_CASES else []
    if name in SLOW_CASES:
        marks.append(pytest.mark.slow)
    if name in EXPECTED_FAILURES:
        bug_id, *flags = EXPECTED_FAILURES[name]
        marks.append(pytest.mark.xfail(reason=f"open bug {bug_id}", raises=PromiseViolation,
                                       strict="intermittent" not in flags))
    return pytest.param(name, marks=marks)


def select_worker_cores():
    """Return this pytest worker's exclusive share of the available cores."""
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    core_count = len(cores) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    return cores[worker_index * core_count:][:core_count] or cores


@pytest.mark.parametrize("name", [make_parameter(name) for name in CASE_PATHS])
def test_case(name):
    environment = {"FAULTS_LOG_DIRECTORY": "build/fault-logs", **os.environ}
    for variable, version in RELEASE_VARIABLES.items():
        if variable in CASE_PATHS[name].read_text():
            environment[variable] = str(get_release_program(version))
    command = [FAULTS_DIRECTORY / "run", name]
    if name in TIMED_CASES:
        command = ["taskset", "--cpu-list", ",".join(map(str, select_worker_cores())), *command]

    result = subprocess.run(command, cwd=PROJECT_DIRECTORY, env=environment, capture_output=True,
                            text=True)

    if result.stdout.startswith(f"FAIL {name} "):
        raise PromiseViolation(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
