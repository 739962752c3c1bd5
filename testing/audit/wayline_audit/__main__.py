"""Records what clients send and receive, and checks it against the promises of Wayline."""

import argparse
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from .checks import check_directory
from .client import Credentials
from .cluster import EXTERNAL_CLUSTERS, Cluster, DirectoryBucketCluster, ExternalCluster
from .counters import sum_counters
from .faults import FAULT_PLANS, MILD_STORE_FAULTS, inject_faults, restore_backup
from .load import run_load

REPOSITORY = Path(__file__).resolve().parents[3]


def run_local_cluster(options: argparse.Namespace, directory: Path) -> None:
    # In a checkout this builds, which must not count towards the first process's start timeout.
    subprocess.run([options.launcher, "--version"], check=True)
    plan = FAULT_PLANS[options.faults]
    simulator_type = DirectoryBucketCluster if options.directory_bucket else Cluster
    cluster_type = EXTERNAL_CLUSTERS.get(options.store, simulator_type)
    with closing(
        cluster_type(
            options.launcher, options.layout, directory, options.libfaketime, options.store_count
        )
    ) as cluster:
        if isinstance(cluster, ExternalCluster):
            cluster.use_executable(getattr(options, options.store))
            plan = plan.exclude_simulator_faults()
            if not cluster.SURVIVES_KILL:
                plan = plan.exclude_store_kills()
        else:
            for store in cluster.stores:
                store.command += [f"--tags={options.tags}", f"--profile={options.profile}"]
        tls_ca = cluster.enable_tls() if options.tls else None
        bearer_token = cluster.enable_authentication() if options.authenticate else None
        for store in cluster.stores:
            cluster.start_store(store, MILD_STORE_FAULTS)
        cluster.initialize_bucket()
        cluster.start_servers()
        # In its own process, the load does not share an interpreter lock with the proxies.
        load_command = [
            *(sys.executable, "-m", "wayline_audit", "load", f"--output={directory}"),
            f"--endpoints={','.join(server.address for server in cluster.servers)}",
            f"--seconds={options.seconds}",
            "--until-eof",
            *([] if options.libfaketime else ["--delays"]),
            *([f"--tls-ca={tls_ca}"] if tls_ca else []),
            *([f"--bearer-token={bearer_token}"] if bearer_token else []),
            *(["--controls"] if options.controls else []),
        ]
        stop = threading.Event()
        with (
            subprocess.Popen(
                load_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            ) as load,
            ThreadPoolExecutor() as executor,
        ):
            # Faults can delay the load's set-up until they have all ended, so they start after it.
            if not load.stdout or not (first_line := load.stdout.readline()):
                raise RuntimeError(f"the load exited with status {load.wait()} in its set-up")
            print(first_line, end="", flush=True)
            first_seed = options.seed * plan.concurrent_count
            log_path = directory / "faults.jsonl"
            injectors = [
                executor.submit(inject_faults, cluster, plan, seed, stop, log_path)
                for seed in range(first_seed, first_seed + plan.concurrent_count)
            ]
            load_ended = threading.Event()
            addresses = [server.address for server in cluster.servers]
            credentials = Credentials(tls_ca, bearer_token)
            counters = executor.submit(sum_counters, addresses, credentials, load_ended)
            try:
                end = time.monotonic() + options.seconds
                if options.restore:
                    time.sleep(options.seconds / 3)
                    restore_backup(cluster)
                time.sleep(max(0, end - time.monotonic()))
                stop.set()
                for injector in injectors:
                    injector.result()
                # A restore can outlast --seconds, and must not use up the timeouts of the drain.
                load.communicate()
                if load.returncode:
                    raise RuntimeError(f"the load exited with status {load.returncode}")
            finally:
                stop.set()
                load_ended.set()
                load.kill()
        print(f"The servers counted at least {dict(counters.result())}")
        cluster.wait_until_listening()


def parse_existing_file(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file")
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="testing/audit/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="run a cluster with faults, the load and the checks")
    load = commands.add_parser("load", help="record a history from running servers")
    check = commands.add_parser("check", help="check a recorded history")
    for command in (local, load):
        command.add_argument("--seconds", type=float, default=120, help="default: 120")
        command.add_argument("--output", type=Path, help="default: a new temporary directory")
        command.add_argument(
            "--controls", action="store_true", help="adds limits, pauses, cancels and schedules"
        )
    local.add_argument("--layout", choices=["objects", "packed"], default="objects")
    local.add_argument("--tags", choices=["md5", "opaque"], default="md5", help="the store's tags")
    local.add_argument("--profile", default="s3-express", help="the store's latency profile")
    local.add_argument("--faults", choices=FAULT_PLANS, default="mixed", help="default: mixed")
    local.add_argument("--seed", type=int, default=1, help="selects the sequence of faults")
    local.add_argument(
        "--restore", action="store_true", help="moves to a restored backup during the load"
    )
    local.add_argument(
        "--launcher",
        type=parse_existing_file,
        default=str(REPOSITORY / "wayline"),
        help="default: %(default)s",
    )
    local.add_argument(
        "--libfaketime",
        type=lambda text: text and str(parse_existing_file(text)),
        default="/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
        help="version 0.9.10 or later, or empty for correct wall clocks; default: %(default)s",
    )
    stores = local.add_mutually_exclusive_group()
    stores.add_argument(
        "--directory-bucket", action="store_true", help="uses the protocol of S3 Express One Zone"
    )
    for name in EXTERNAL_CLUSTERS:
        stores.add_argument(f"--{name}", type=parse_existing_file, help="the store's executable")
    local.add_argument("--tls", action="store_true", help="servers use TLS; needs openssl")
    local.add_argument("--authenticate", action="store_true", help="servers need a bearer token")
    local.add_argument(
        "--store-count", type=int, choices=range(1, 5), default=1, help="the store's endpoints"
    )
    load.add_argument("--bearer-token", help="needs admin rights on every name")
    load.add_argument("--tls-ca", type=parse_existing_file, help="connects with TLS")
    load.add_argument("--endpoints", required=True, metavar="HOST:PORT,...")
    load.add_argument(
        "--delays", action="store_true", help="uses delay_ms, which needs correct wall clocks"
    )
    load.add_argument(
        "--until-eof", action="store_true", help="continues after --seconds until stdin is closed"
    )
    check.add_argument("output", type=Path, help="the directory with history.jsonl")
    options = parser.parse_args()
    if options.command == "local":
        options.store = next((name for name in EXTERNAL_CLUSTERS if getattr(options, name)), "")
        if options.store and not FAULT_PLANS[options.faults].exclude_simulator_faults().faults:
            parser.error(f"--faults {options.faults} needs the simulator, not --{options.store}")
        if options.store and options.store_count > 1:
            parser.error(f"--store-count above 1 needs the simulator, not --{options.store}")
        if options.directory_bucket and options.store_count > 1:
            parser.error("--directory-bucket has one endpoint, and excludes --store-count")
        if options.tls and options.libfaketime:
            parser.error('--tls needs --libfaketime "": wrong clocks invalidate the certificate')
    return options


def main() -> int:
    options = parse_options()
    directory = (options.output or Path(tempfile.mkdtemp(prefix="wayline-audit-"))).resolve()
    if options.command == "check":
        return 0 if check_directory(directory) else 1
    directory.mkdir(parents=True, exist_ok=True)
    if (directory / "history.jsonl").exists():
        sys.exit(f"--output {directory} already has a history.jsonl")
    if options.command == "load":
        endpoints = options.endpoints.split(",")
        run_load(
            endpoints,
            options.seconds,
            sys.stdin.read if options.until_eof else lambda: None,
            directory / "history.jsonl",
            options.delays,
            options.controls,
            Credentials(options.tls_ca, options.bearer_token),
        )
        return 0
    run_local_cluster(options, directory)
    if not check_directory(directory):
        return 1
    if not options.output:
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
