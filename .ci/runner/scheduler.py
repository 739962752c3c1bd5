"""Runs stages concurrently, each once its dependencies have passed and its slots are free."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

from runner.slots import Slots

PR_SET_CHILD_SUBREAPER = 36
POLL_INTERVAL_SECONDS = 0.05
LOW_PRIORITY_PREFIX = ["nice", "-n", "10"]


@dataclass
class Stage:
    name: str
    command: list[str]
    dependencies: list[str] = field(default_factory=list)
    slot_count: int = 0
    environment: dict[str, str] = field(default_factory=dict)
    # Only stages of low priority start while this one is ready or running.
    blocks_others: bool = False
    # For what runs in virtual time, and so can take whatever CPU time the other stages leave.
    has_low_priority: bool = False

    def get_suite_name(self) -> str:
        """The stages of a suite that has several are named SUITE:PART."""
        return self.name.partition(":")[0]


@dataclass
class Result:
    exit_status: int
    start_seconds: float
    wall_seconds: float
    cpu_seconds: float


@dataclass
class _RunningStage:
    stage: Stage
    process: subprocess.Popen[bytes]
    slot_indexes: list[int]
    start_seconds: float


class Scheduler:
    """Writes a stage's output to `output_directory/NAME/log`; TEST_REPORTS names that directory."""

    def __init__(self, slots: Slots, output_directory: Path) -> None:
        self._slots = slots
        self._output_directory = output_directory
        self._start_time = time.monotonic()
        self._running_stages: dict[int, _RunningStage] = {}
        self.results: dict[str, Result] = {}

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    def run_stages(self, stages: list[Stage]) -> None:
        """A stage whose dependency failed gets no result. Earlier stages get free slots first."""
        # Orphans become children of this process, so that none escapes `_kill_descendants`.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        pending_stages = list(stages)
        try:
            while True:
                ready_stages = [stage for stage in pending_stages if self._is_ready(stage)]
                if not ready_stages and not self._running_stages:
                    return
                for stage in self._select_startable(ready_stages):
                    if (indexes := self._slots.try_acquire(stage.slot_count)) is not None:
                        pending_stages.remove(stage)
                        self._start_stage(stage, indexes)
                time.sleep(POLL_INTERVAL_SECONDS)
                self._reap_children()
        finally:
            _kill_descendants()

    def _select_startable(self, ready_stages: list[Stage]) -> list[Stage]:
        low_priority_stages = [stage for stage in ready_stages if stage.has_low_priority]
        if any(running.stage.blocks_others for running in self._running_stages.values()):
            return low_priority_stages
        if blocking_stages := [stage for stage in ready_stages if stage.blocks_others]:
            return [blocking_stages[0], *low_priority_stages]
        return ready_stages

    def _is_ready(self, stage: Stage) -> bool:
        return all(
            name in self.results and self.results[name].exit_status == 0
            for name in stage.dependencies
        )

    def _start_stage(self, stage: Stage, slot_indexes: list[int]) -> None:
        directory = self._output_directory / stage.name
        directory.mkdir(parents=True)
        with (directory / "log").open("wb") as log:
            process = subprocess.Popen(
                [*(LOW_PRIORITY_PREFIX if stage.has_low_priority else []), *stage.command],
                env={**os.environ, **stage.environment, "TEST_REPORTS": str(directory)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self._running_stages[process.pid] = _RunningStage(
            stage, process, slot_indexes, self.get_elapsed_seconds()
        )

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (child := os.wait4(-1, os.WNOHANG))[0] != 0:
                pid, wait_status, usage = child
                if running := self._running_stages.pop(pid, None):
                    running.process.returncode = os.waitstatus_to_exitcode(wait_status)
                    self._finish_stage(running, usage.ru_utime + usage.ru_stime)

    def _finish_stage(self, running: _RunningStage, cpu_seconds: float) -> None:
        self._slots.release(running.slot_indexes)
        end_seconds = self.get_elapsed_seconds()
        exit_status = running.process.returncode
        self.results[running.stage.name] = Result(
            exit_status, running.start_seconds, end_seconds - running.start_seconds, cpu_seconds
        )
        verdict = "passed" if exit_status == 0 else f"FAILED with exit status {exit_status}"
        print(f"{end_seconds:5.0f} s  {running.stage.name} {verdict}", flush=True)


def _kill_descendants() -> None:
    """The children of a killed child become this process's own, for the next iteration."""
    children_file = Path(f"/proc/self/task/{os.getpid()}/children")
    while pids := [int(pid) for pid in children_file.read_text().split()]:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
