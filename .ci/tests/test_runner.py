import os
import subprocess
import sys
from pathlib import Path

import pytest

from runner.reports import print_summary
from runner.scheduler import Scheduler, Stage
from runner.slots import Slots


@pytest.fixture
def run_stages(tmp_path, capsys):
    """Returns a function that runs stages on two slots, and returns the verdict and the output."""

    def run_and_summarize(*stages):
        scheduler = Scheduler(Slots(tmp_path / "slots", 2), tmp_path)
        scheduler.run_stages(list(stages))
        return print_summary(list(stages), scheduler.results, tmp_path), capsys.readouterr().out

    return run_and_summarize


def create_stage(name, script, **options):
    return Stage(name, ["sh", "-ec", script], **options)


def create_reporting_stage(test_cases):
    return create_stage("suite", f"echo '<testsuite>{test_cases}</testsuite>' >$TEST_REPORTS/a.xml")


def test_failed_stage_fails_the_run_and_stops_only_its_dependents(run_stages, tmp_path):
    has_passed, output = run_stages(
        create_stage("build", "echo compiler error; exit 3"),
        create_stage("dependent", "true", dependencies=["build"]),
        create_stage("independent", "true"),
    )

    assert not has_passed
    assert "compiler error" in output
    assert "independent passed" in output
    assert not (tmp_path / "dependent").exists()
    assert output.endswith("\n0 passed, 1 failed, 0 skipped\n")


def test_counts_test_cases(run_stages):
    has_passed, output = run_stages(
        create_reporting_stage("<testcase/><testcase/><testcase><skipped/></testcase>")
    )

    assert has_passed
    assert output.endswith("\n2 passed, 0 failed, 1 skipped\n")


@pytest.mark.parametrize("tag", ["failure", "error"])
def test_failed_test_case_fails_the_run_despite_exit_status_0(run_stages, tag):
    has_passed, output = run_stages(create_reporting_stage(f"<testcase><{tag}/></testcase>"))

    assert not has_passed
    assert output.endswith("\n0 passed, 1 failed, 0 skipped\n")


def test_kills_a_daemon_that_a_stage_leaves_behind(run_stages, tmp_path):
    run_stages(create_stage("daemon", "setsid sleep 600 & echo $!"))

    pid = int((tmp_path / "daemon/log").read_text())
    assert not Path(f"/proc/{pid}").exists()


def test_blocking_stage_ends_before_others_start_even_if_it_fails(run_stages, tmp_path):
    _, output = run_stages(
        create_stage("other", f"test -e {tmp_path}/ended"),
        create_stage("blocking", f"sleep 0.5; touch {tmp_path}/ended; false", blocks_others=True),
    )

    assert "other passed" in output


def test_low_priority_stage_runs_beside_a_blocking_stage(run_stages, tmp_path):
    wait_script = f"timeout 30 sh -c 'until test -s {tmp_path}/niceness; do sleep 0.1; done'"

    has_passed, _ = run_stages(
        create_stage("blocking", wait_script, blocks_others=True),
        create_stage("low", f"nice >{tmp_path}/niceness", has_low_priority=True),
    )

    assert has_passed
    assert int((tmp_path / "niceness").read_text()) == min(os.nice(0) + 10, 19)


def test_stage_waits_for_its_slots(run_stages, tmp_path):
    has_passed, _ = run_stages(
        create_stage("first", f"sleep 0.3; touch {tmp_path}/done", slot_count=1),
        create_stage("second", f"test -e {tmp_path}/done", slot_count=5),
    )

    assert has_passed


def test_slots_exclude_another_process(tmp_path):
    slots = Slots(tmp_path / "slots", 2)
    slots.try_acquire(1)
    program = (
        "import pathlib, sys; from runner.slots import Slots;"
        "slots = Slots(pathlib.Path(sys.argv[1]), 2);"
        "print(slots.try_acquire(2), slots.try_acquire(1))"
    )

    output = subprocess.check_output(
        [sys.executable, "-c", program, tmp_path / "slots"], cwd=Path(__file__).parents[1]
    )

    assert output == b"None [0]\n"
