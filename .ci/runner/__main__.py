"""Builds once with the linters, then runs the test suites concurrently."""

import argparse
import os
import shutil
import signal
import sys

from runner.junit import save_durations
from runner.reports import print_summary
from runner.scheduler import Scheduler, Stage
from runner.slots import CORE_COUNT, SLOT_FILE, Slots
from runner.stages import (
    OUTPUT_DIRECTORY,
    create_java_suites,
    create_script_suites,
    create_setup_stages,
)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="./wayline test", description=__doc__)
    parser.add_argument("suites", metavar="SUITE", nargs="*", help="default: all")
    parser.add_argument(
        "--class",
        dest="class_patterns",
        metavar="GLOB",
        action="append",
        default=[],
        help="run only the Java test classes with such a simple name",
    )
    parser.add_argument(
        "-D",
        dest="properties",
        metavar="NAME=VALUE",
        action="append",
        default=[],
        help="set a system property of the Java tests",
    )
    parser.add_argument("--quick", action="store_true", help="build incrementally, without linters")
    parser.add_argument(
        "--save-durations",
        action="store_true",
        help="update .ci/durations.json, by which the longest classes start first",
    )
    return parser


def select_stages(parser: argparse.ArgumentParser, options: argparse.Namespace) -> list[Stage]:
    suites = [] if options.class_patterns else create_script_suites()
    suites += create_java_suites(options.class_patterns, options.properties)
    if not suites:
        parser.error(f"no test class matches {options.class_patterns}")
    names = list(dict.fromkeys(stage.get_suite_name() for stage in suites))
    for name in options.suites:
        if name not in names:
            parser.error(f"SUITE is {name!r}; expected one of {', '.join(names)}")
    stages = [stage for stage in suites if stage.get_suite_name() in (options.suites or names)]
    for setup_stage in reversed(create_setup_stages(options.quick)):
        if any(setup_stage.name in stage.dependencies for stage in stages):
            stages.insert(0, setup_stage)
    return stages


def main() -> None:
    parser = create_parser()
    options = parser.parse_args()
    stages = select_stages(parser, options)
    # It was set for this program only.
    del os.environ["PYTHONPATH"]
    # An exception lets the scheduler kill the stages.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    print(f"Running {len(stages)} stages; their logs are in {OUTPUT_DIRECTORY}", flush=True)

    scheduler = Scheduler(Slots(SLOT_FILE, CORE_COUNT), OUTPUT_DIRECTORY)
    scheduler.run_stages(stages)
    if options.save_durations:
        save_durations(OUTPUT_DIRECTORY)
    sys.exit(not print_summary(stages, scheduler.results, OUTPUT_DIRECTORY))


if __name__ == "__main__":
    main()
