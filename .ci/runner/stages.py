"""The stages of `./wayline test`. A stage's slot count is about the cores that it keeps busy."""

import os
import subprocess
from collections import defaultdict
from pathlib import Path
from xml.etree import ElementTree

from runner.junit import list_test_classes
from runner.scheduler import Stage
from runner.slots import CORE_COUNT

PREVIOUS_RELEASE_COMMIT = "3dddf129"
OUTPUT_DIRECTORY = Path(".tools/test-output").resolve()
MEMORY_GIBIBYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
WORKER_COUNT = max(1, CORE_COUNT // 8)
SIMULATION_FLAGS = [
    "-XX:+UseParallelGC",
    "-XX:ErgoHeapSizeLimit=10g",
    # Limits the threads of the tests, of their parallel streams and of the collector.
    f"-XX:ActiveProcessorCount={max(1, CORE_COUNT // 2)}",
    "-Djunit.jupiter.execution.parallel.config.dynamic.factor=1",
]
# Each has a JVM of its own. There it neither queues behind short tests for its slots, nor starves
# their clients with the load that it generates.
LOAD_TEST_CLASSES = ("BenchSmokeTest", "CapacityTest", "JobSurvivalTest", "OutageScenarioTest")
# Only stages of low priority run beside these, which skip their bounds on an overloaded machine.
REAL_TIME_TEST_CLASSES = ("BenchSmokeTest", "OutageScenarioTest")


def create_setup_stages(is_quick: bool) -> list[Stage]:
    # `clean`, because the compiler would accept classes that a build without linters left behind.
    build_arguments = ["-Dquick", "-Parchive"] if is_quick else ["clean"]
    return [
        # Downloads Maven once, before two builds use it.
        Stage("maven", ["./mvnw", "--version"]),
        Stage("tools", [".ci/install-test-tools"]),
        Stage("build", [".ci/build", *build_arguments], ["maven"]),
        Stage("previous-release", ["testing/build-release", PREVIOUS_RELEASE_COMMIT], ["maven"]),
    ]


def create_script_suites() -> list[Stage]:
    return [
        Stage(
            "python",
            ["clients/python/check", f"--numprocesses={WORKER_COUNT}"],
            ["build"],
            WORKER_COUNT,
        ),
        Stage("known-issues", ["testing/known-issues/check"], ["build"], WORKER_COUNT),
        Stage("audit", ["testing/audit/check"], ["build"], 3),
        Stage(
            "planted-bugs",
            ["testing/simulation/plant-bugs", "--no-build", "--directed"],
            ["build"],
            has_low_priority=True,
        ),
        Stage("scripts", [".ci/check-scripts"], ["tools"]),
        Stage("alerts", [".ci/check-alerts"], ["tools"]),
        Stage("kubernetes", ["deploy/check-kubernetes"]),
        Stage("models", ["testing/models/check"], has_low_priority=True),
    ]


def create_java_suites(class_patterns: list[str], properties: list[str]) -> list[Stage]:
    """Returns the stages of the Maven modules that have a matching test class."""
    stages = []
    jvm_flags = [f"-D{assignment}" for assignment in properties]
    for element in ElementTree.parse("pom.xml").iterfind("{*}modules/{*}module"):
        module = str(element.text)
        name = "java-client" if module == "clients/java" else Path(module).name
        if not (classes := list_test_classes(module, class_patterns)):
            continue
        if name == "integration":
            stages += _create_integration_stages(module, classes, jvm_flags)
        elif name == "simulation":
            stages.append(_create_junit_stage(name, module, classes, SIMULATION_FLAGS + jvm_flags))
            stages[-1].has_low_priority = True
        else:
            stages.append(_create_junit_stage(name, module, classes, jvm_flags))
            stages[-1].slot_count = WORKER_COUNT if name == "examples" else 1
    return stages


def _create_integration_stages(
    module: str, classes: list[str], jvm_flags: list[str]
) -> list[Stage]:
    """They hold no slots, because their tests do."""
    dependencies = ["tools"]
    if _has_commit(PREVIOUS_RELEASE_COMMIT):
        dependencies.append("previous-release")
        release = Path(os.getenv("RELEASES", ".tools/releases"), PREVIOUS_RELEASE_COMMIT)
        jvm_flags = [f"-Dwayline.previousRelease={release.resolve()}", *jvm_flags]
    else:
        print(f"Skipping the rolling upgrade: this clone lacks commit {PREVIOUS_RELEASE_COMMIT}.")
    arguments = []
    if CORE_COUNT < 4 or MEMORY_GIBIBYTES < 8:
        print("Skipping the tests tagged slow: they need 4 cores and 8 GiB.")
        arguments.append("--exclude-tag=slow")

    classes_by_stage = defaultdict(list)
    for class_name in classes:
        simple_name = class_name.rpartition(".")[2]
        suffix = f":{simple_name}" if simple_name in LOAD_TEST_CLASSES else ""
        classes_by_stage["integration" + suffix].append(class_name)
    stages = []
    for name, stage_classes in sorted(classes_by_stage.items()):
        stages.append(_create_junit_stage(name, module, stage_classes, jvm_flags))
        stages[-1].dependencies += dependencies
        stages[-1].command += arguments
        stages[-1].blocks_others = name.partition(":")[2] in REAL_TIME_TEST_CLASSES
        if name == "integration":
            # The optimizing compiler would use more CPU time than it saves in so short a run.
            for variable in ("WAYLINE_SERVER_JVM_FLAGS", "WAYLINE_STORE_JVM_FLAGS"):
                stages[-1].environment[variable] = "-XX:TieredStopAtLevel=1"
        else:
            # A test needs up to 4 cores, and tests that start together reach that peak together.
            factor = 0.16 if stages[-1].blocks_others else 0.1
            stages[-1].command.append(
                f"--config=junit.jupiter.execution.parallel.config.dynamic.factor={factor}"
            )
    return stages


def _create_junit_stage(name: str, module: str, classes: list[str], jvm_flags: list[str]) -> Stage:
    command = [".ci/run-junit", module, f"--reports-dir={OUTPUT_DIRECTORY / name}"]
    command += [f"--select-class={class_name}" for class_name in classes]
    return Stage(name, command, ["build"], environment={"JVM_FLAGS": "\n".join(jvm_flags)})


def _has_commit(commit: str) -> bool:
    command = ["git", "cat-file", "-e", commit]
    return subprocess.run(command, stderr=subprocess.DEVNULL, check=False).returncode == 0
