"""Follows the docs: runs the Python examples of each page, and each way to install."""

import re
import shutil
import subprocess
import sys
import venv

import pytest
from dev_cluster import create_environment
from support import REPOSITORY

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
