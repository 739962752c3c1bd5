"""Reads the stages' JUnit XML reports, and prints the summary."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

from runner.scheduler import Result, Stage

OUTCOMES = ("passed", "failed", "skipped")


def read_test_cases(directory: Path) -> Iterator[ElementTree.Element]:
    for report in sorted(directory.glob("*.xml")):
        yield from ElementTree.parse(report).iter("testcase")


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags else "passed"


def print_summary(stages: list[Stage], results: dict[str, Result], output_directory: Path) -> bool:
    """Returns whether all stages passed. One that failed outside its cases counts as a failure."""
    rows = [f"{'Stage':31}  Start s   Wall s    CPU s   Passed   Failed  Skipped"]
    failures = []
    totals: Counter[str] = Counter()
    for stage in stages:
        result = results.get(stage.name)
        if result is None:
            rows.append(f"{stage.name:31}  did not run, because a dependency failed")
            continue
        directory = output_directory / stage.name
        test_cases = list(read_test_cases(directory))
        counts = Counter(map(get_outcome, test_cases))
        if result.exit_status != 0 or counts["failed"] > 0:
            counts["failed"] = max(counts["failed"], 1)
            print(f"\n== The log of {stage.name}")
            print((directory / "log").read_text(errors="replace"))
            failures.append(f"FAILED {stage.name}; its log is {directory / 'log'}")
            failures += [
                f"  {case.get('classname')} {case.get('name')}"
                for case in test_cases
                if get_outcome(case) == "failed"
            ]
        totals += counts
        times = [result.start_seconds, result.wall_seconds, result.cpu_seconds]
        cells = times + [counts[outcome] for outcome in OUTCOMES]
        rows.append(f"{stage.name:31}" + "".join(f"{cell:9.0f}" for cell in cells))
    print("", *failures, *rows, sep="\n")
    print(", ".join(f"{totals[outcome]} {outcome}" for outcome in OUTCOMES))
    return not failures and len(results) == len(stages)
