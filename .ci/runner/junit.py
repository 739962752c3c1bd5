"""Finds the Java test classes, and orders them so that the longest start first."""

import fnmatch
import json
import math
from collections import defaultdict
from pathlib import Path

from runner.reports import read_test_cases

DURATIONS_FILE = Path(".ci/durations.json")
# Surefire's default patterns.
TEST_CLASS_PATTERNS = ("Test*", "*Test", "*Tests", "*TestCase")
# Only these run classes concurrently, so only their order matters.
ORDERED_SUITES = ("integration", "simulation")


def list_test_classes(module: str, patterns: list[str]) -> list[str]:
    """Returns the classes whose simple name matches a pattern. A new class may be long."""
    root = Path(module, "src/test/java")
    paths = sorted(
        path.relative_to(root).with_suffix("")
        for path in root.rglob("*.java")
        if any(fnmatch.fnmatch(path.stem, pattern) for pattern in patterns or TEST_CLASS_PATTERNS)
    )
    seconds_by_class = json.loads(DURATIONS_FILE.read_text())
    paths.sort(key=lambda path: -seconds_by_class.get(path.name, math.inf))
    return [".".join(path.parts) for path in paths]


def save_durations(output_directory: Path) -> None:
    """Saves the sum of each class's test durations in the last run."""
    seconds_by_class: dict[str, float] = defaultdict(float)
    for suite in ORDERED_SUITES:
        for case in read_test_cases(output_directory / suite):
            class_name = case.attrib["classname"].rpartition(".")[2].partition("$")[0]
            seconds_by_class[class_name] += float(case.attrib["time"])
    durations = json.loads(DURATIONS_FILE.read_text())
    durations |= {name: round(seconds) for name, seconds in seconds_by_class.items()}
    DURATIONS_FILE.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
