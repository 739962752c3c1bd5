"""Follows the docs: runs the Python examples of each page, and each way to install."""

import re
import shutil
import subprocess
import sys
import threading
import venv

import pytest
from dev_cluster import create_environment
from support import REPOSITORY

import wayline

PACKAGE = REPOSITORY / "clients/python"
JOB_CYCLE = """
import importlib.resources, sys, wayline

assert wayline.__file__.startswith(sys.prefix)
assert (importlib.resources.files(wayline) / "py.typed").is_file()
name = sys.prefix
client = wayline.Client()
client.get_queue(name).enqueue(b"input", key=name)
with client.get_queue(name).receive_task(wait=60) as task:
    task.complete(b"checkpoint", follow_ups=[wayline.FollowUp(name, b"follow-up")])
assert client.read_state(name).data == b"checkpoint"
assert client.get_queue(name).dequeue(wait=60)[0].body == b"follow-up"
"""


def read_examples(page):
    return "\n".join(re.findall(r"^```python\n(.*?)^```", page.read_text("utf-8"), re.M | re.S))


def run_script(python, script, cluster, directory, **variables):
    environment = create_environment(WAYLINE_ENDPOINTS=",".join(cluster.endpoints), **variables)
    subprocess.run([python, "-c", script], cwd=directory, env=environment, check=True, timeout=240)


def run_pip(*arguments):
    # The build uses this environment's hatchling, so that the test needs no package index.
    flags = ["--quiet", "--no-index", "--no-build-isolation", "--no-cache-dir"]
    subprocess.run([sys.executable, "-m", "pip", *arguments, *flags], check=True)


@pytest.mark.parametrize(
    "page",
    [
        page
        for page in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")]
        if read_examples(page)
    ],
    ids=lambda page: page.name,
)
def test_examples_run(page, cluster, tmp_path):
    run_script(
        sys.executable, read_examples(page), cluster, tmp_path, PYTHONPATH=str(PACKAGE / "src")
    )


def test_manuals_handler_imports_two_files_of_one_key_despite_a_failure(client):
    examples = read_examples(REPOSITORY / "docs/python-client.md")
    source = re.search(r"^def import_file.*?(?=^\S)", examples, re.M | re.S)[0]
    queue, parts, failures = client.get_queue("two-files"), [], [ConnectionError()]

    def import_part(*words):
        if (part := (words[-1], words[1])) == (b"first", 2) and failures:
            raise failures.pop()
        parts.append(part)

    namespace = {"wayline": wayline, "print": import_part, "stop": threading.Event()}
    exec(source, namespace)

    def run_attempt():
        task = queue.receive_task(wait=60)
        try:
            completion = namespace["import_file"](task)
        except ConnectionError:
            return task
        task.complete(completion.state)
        return None

    # The first file fails at its last part, and becomes a dead letter while the second one runs.
    queue.configure(max_attempts=1)
    queue.enqueue(b"first", key="two-files")
    run_attempt().nack()
    queue.enqueue(b"second", key="two-files")
    run_attempt()
    assert parts == [(b"first", 0), (b"first", 1), *[(b"second", part) for part in range(3)]]

    # Without another task in between, a retry repeats no part.
    parts.clear()
    failures.append(ConnectionError())
    queue.configure(max_attempts=0)
    queue.enqueue(b"first", key="two-files")
    run_attempt().nack(0)
    run_attempt()
    assert parts == [(b"first", part) for part in range(3)]


def test_installed_wheel_runs_a_job_cycle(cluster, tmp_path):
    venv.create(tmp_path / "venv", symlinks=True)
    python = tmp_path / "venv/bin/python"
    run_pip("wheel", f"--wheel-dir={tmp_path}", PACKAGE)
    run_pip(f"--python={python}", "install", *tmp_path.glob("wayline-*-py3-none-any.whl"))
    run_script(python, JOB_CYCLE, cluster, tmp_path)


def test_installation_from_a_git_url_runs_a_job_cycle(cluster, tmp_path):
    # A repository of its own has uncommitted changes too, and needs no checkout.
    shutil.copytree(
        PACKAGE, tmp_path / "git/clients/python", ignore=shutil.ignore_patterns("*cache*")
    )
    git = ["git", "-C", tmp_path / "git", "-c", "user.name=test", "-c", "user.email=test@invalid"]
    for arguments in (["init", "-q"], ["add", "."], ["commit", "-q", "--no-gpg-sign", "-mTest"]):
        subprocess.run([*git, *arguments], check=True)
    venv.create(tmp_path / "venv", symlinks=True)
    url = f"git+{(tmp_path / 'git').as_uri()}#subdirectory=clients/python"
    run_pip("install", f"--prefix={tmp_path / 'venv'}", url)
    run_script(tmp_path / "venv/bin/python", JOB_CYCLE, cluster, tmp_path)
