#!/usr/bin/python3
"""Usage: summarize_results.py DIRECTORY

Prints the results that scripts/test wrote to DIRECTORY, and exits with 1 if anything failed.
stages.txt has each stage's name, exit code and seconds, and STAGE-*.xml are its JUnit reports.
"""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    if test_case.find("skipped[@type='pytest.xfail']") is not None:
        return "known issue"
    return "skipped" if "skipped" in tags or test_case.get("status") == "disabled" else "passed"


def summarize_stage(directory: Path, stage: str, exit_code: str, seconds: str) -> Counter[str]:
    """Print the result of `stage`, and return the number of its tests with each outcome."""
    print(f"{stage:12} {'passed' if exit_code == '0' else 'FAILED'} in {seconds} s")
    counts: Counter[str] = Counter()
    for path in sorted(directory.glob(f"{stage}-*.xml")):
        for test_case in ElementTree.parse(path).iter("testcase"):
            outcome = get_outcome(test_case)
            counts[outcome] += 1
            if outcome != "passed":
                print(f"  {outcome}: {test_case.get('name')}")
    # A compiler or linter error counts as one failure.
    if exit_code != "0":
        counts["failed"] = max(counts["failed"], 1)
    return counts


def main() -> int:
    directory = Path(sys.argv[1])
    counts: Counter[str] = Counter()
    for line in (directory / "stages.txt").read_text().splitlines():
        counts += summarize_stage(directory, *line.split())
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
