"""A durable store and three servers on loopback, with a proxy on every link between them."""

import base64
import contextlib
import email.utils
import hmac
import http.client
import json
import os
import random
import secrets
import socket
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from .history import Json
from .proxy import HOST, Proxy

SERVER_COUNT = 3
START_TIMEOUT_SECONDS = 180
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "audit",
    "AWS_SECRET_ACCESS_KEY": "audit-secret",
    "AWS_EC2_METADATA_DISABLED": "true",
    "AZURE_STORAGE_KEY": base64.b64encode(b"audit-secret").decode(),
    # Processes are short-lived, so optimizing compilation would take most of their CPU time.
    "WAYLINE_JAVA_OPTS": "-Xmx2g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
}
MINIO_ENVIRONMENT = {
    "MINIO_ROOT_USER": ENVIRONMENT["AWS_ACCESS_KEY_ID"],
    "MINIO_ROOT_PASSWORD": ENVIRONMENT["AWS_SECRET_ACCESS_KEY"],
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
}


def reserve_port() -> socket.socket:
    """Binds without listening, so that no other program is assigned the port during a restart."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((HOST, 0))
    return reservation


class Process:
    def __init__(self, launcher: Path, subcommand: str, log_path: Path) -> None:
        self._reservation = reserve_port()
        self.port: int = self._reservation.getsockname()[1]
        self.address = f"{HOST}:{self.port}"
        self.command = [str(launcher), subcommand, f"--listen={self.address}", "--threads=2"]
        self.environment = ENVIRONMENT | {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "AZURE_", "MINIO_", "WAYLINE_"))
        }
        self.log_path = log_path
        # Held by the fault that stops or freezes this process.
        self.lock = threading.Lock()
        self._child: subprocess.Popen[bytes] | None = None

    def start_process(self, *arguments: str) -> None:
        with self.log_path.open("a") as log:
            self._child = subprocess.Popen(
                [*self.command, *arguments], env=self.environment, stdout=log, stderr=log
            )

    def get_child(self) -> subprocess.Popen[bytes]:
        if self._child is None or self._child.poll() is not None:
            raise RuntimeError(f"a process exited by itself; see {self.log_path}")
        return self._child

    def kill_process(self) -> None:
        if self._child:
            self._child.kill()
            self._child.wait()

    def wait_until_listening(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.get_child()
            with contextlib.suppress(OSError), socket.create_connection((HOST, self.port), 1):
                return
            time.sleep(0.1)
        raise TimeoutError(f"{self.address} is not listening; see {self.log_path}")


class Server(Process):
    def __init__(
        self, launcher: Path, log_path: Path, stores: list[Process], libfaketime: str
    ) -> None:
        super().__init__(launcher, "server", log_path)
        self.peer_proxy = Proxy(self.port)
        self.store_proxies = [Proxy(store.port) for store in stores]
        self._clock_path = log_path.with_suffix(".clock")
        self.set_clock_offset(0)
        self.command += [
            f"--advertise={self.peer_proxy.address}",
            "--cleanup-interval-ms=3000",
        ]
        self.environment |= {
            "WAYLINE_STATE_DIRECTORY": str(log_path.with_suffix(".state")),
            "LD_PRELOAD": libfaketime,
            "FAKETIME_TIMESTAMP_FILE": str(self._clock_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            # With this workaround on, the JVM's timed waits return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }

    def set_clock_offset(self, seconds: int) -> None:
        temporary_path = self._clock_path.with_suffix(f".{threading.get_ident()}")
        temporary_path.write_text(f"{seconds:+}\n")
        temporary_path.replace(self._clock_path)


class Cluster:
    BUCKET_URL = "s3://wayline"
    STORE_HOST = HOST

    def __init__(
        self, launcher: Path, layout: str, directory: Path, libfaketime: str, store_count: int
    ) -> None:
        self.stores = [
            Process(launcher, "store-simulator", directory / f"store-{index}.log")
            for index in range(store_count)
        ]
        for store in self.stores:
            store.command.append(f"--data-dir={store.log_path.with_suffix('')}")
        # Held by the fault that kills an endpoint or changes the store's faults.
        self.store_lock = threading.Lock()
        self.servers = [
            Server(launcher, directory / f"server-{index}.log", self.stores, libfaketime)
            for index in range(SERVER_COUNT)
        ]
        self._store_flag = f"--store={self.BUCKET_URL}/local"
        for server in self.servers:
            server.command += [self._store_flag, self._format_endpoint_flag(server.store_proxies)]
        self._launcher = launcher
        self._layout = layout
        self._directory = directory
        # One server evicts constantly, so that it reads from the stale store more often.
        self.servers[0].command.append("--cache-bytes=1048576")
        self.processes = [*self.servers, *self.stores]

    def enable_tls(self) -> Path:
        """Gives all servers one self-signed certificate, and returns its path."""
        certificate, key = self._directory / "certificate.pem", self._directory / "key.pem"
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=audit"]
        command += ["-addext", f"subjectAltName=IP:{HOST}"]
        subprocess.run(
            [*command, "-out", certificate, "-keyout", key], capture_output=True, check=True
        )
        for server in self.servers:
            server.command += [f"--tls-cert={certificate}", f"--tls-key={key}"]
            server.command.append(f"--tls-ca={certificate}")
        return certificate

    def enable_authentication(self) -> str:
        """Gives all servers a peer secret and one admin token, and returns the token."""
        token = secrets.token_hex(16)
        entry = {"name": "audit", "token": token, "rights": "admin"}
        prefixes = {"key_prefixes": [""], "queue_prefixes": [""]}
        token_path, secret_path = self._directory / "tokens.json", self._directory / "peer-secret"
        token_path.write_text(json.dumps({"tokens": [entry | prefixes]}))
        secret_path.write_text(secrets.token_hex(16))
        for server in self.servers:
            server.command += [f"--token-file={token_path}", f"--peer-secret-file={secret_path}"]
        return token

    def start_store(self, store: Process, faults: Json) -> None:
        store.start_process(f"--faults={json.dumps(faults)}", f"--seed={random.getrandbits(31)}")
        store.wait_until_listening()

    def set_store_faults(self, faults: Json) -> None:
        for store in self.stores:
            with contextlib.closing(http.client.HTTPConnection(store.address)) as connection:
                connection.request("POST", "/_control/set_faults", json.dumps(faults))
                response = connection.getresponse()
                if response.status != 200:
                    raise RuntimeError(f"set_faults({faults}) failed: {response.read()!r}")

    def initialize_bucket(self) -> None:
        self._run_command("init", f"--layout={self._layout}", "--shards=4", self._store_flag)

    def replace_bucket_with_backup(self) -> None:
        """The servers must be stopped. They use the restored bucket from their next start."""
        backup_url = f"{self.BUCKET_URL}/backup"
        restored_flag = f"--store={self.BUCKET_URL}/restored"
        self._run_command("backup", self._store_flag, f"--to={backup_url}")
        self._run_command("restore", restored_flag, f"--from={backup_url}")
        for server in self.servers:
            server.command[server.command.index(self._store_flag)] = restored_flag

    def _format_endpoint_flag(self, endpoints: Sequence[Process | Proxy]) -> str:
        urls = ",".join(f"http://{each.address}" for each in endpoints)
        return "--store-endpoint=" + urls.replace(HOST, self.STORE_HOST)

    def _run_command(self, *arguments: str) -> None:
        command = [str(self._launcher), *arguments, self._format_endpoint_flag(self.stores)]
        subprocess.run(
            command, env=self.stores[0].environment, stdout=subprocess.DEVNULL, check=True
        )

    def start_servers(self) -> None:
        for server in self.servers:
            server.start_process()
        self.wait_until_listening()

    def wait_until_listening(self) -> None:
        for process in self.processes:
            process.wait_until_listening()

    def close(self) -> None:
        for process in self.processes:
            process.kill_process()


class DirectoryBucketCluster(Cluster):
    """The simulator speaks the protocol of S3 Express One Zone, which needs a host name."""

    BUCKET_URL = "s3://wayline--use1-az4--x-s3"
    STORE_HOST = "localhost"


class ExternalCluster(Cluster):
    """Its store has no fault injection of its own, so it is only killed and disconnected."""

    SURVIVES_KILL = True

    def use_executable(self, executable: Path) -> None:
        raise NotImplementedError

    def start_store(self, store: Process, faults: Json) -> None:
        store.start_process()
        store.wait_until_listening()

    def set_store_faults(self, faults: Json) -> None:
        pass


class MinioCluster(ExternalCluster):
    def use_executable(self, executable: Path) -> None:
        [store] = self.stores
        data_directory = self._directory / "store"
        # With one drive, a directory is a bucket.
        (data_directory / "wayline").mkdir(parents=True)
        store.command = [str(executable), "server", f"--address={store.address}"]
        store.command += [f"--certs-dir={self._directory / 'certs'}", str(data_directory)]
        store.environment |= MINIO_ENVIRONMENT | {"WAYLINE_ALLOW_UNSYNCED_STORE": "true"}


class CephCluster(ExternalCluster):
    def use_executable(self, executable: Path) -> None:
        [store] = self.stores
        store.command = [str(executable), str(store.port), str(self._directory / "store")]


class AzuriteCluster(ExternalCluster):
    BUCKET_URL = "azure://audit/wayline"
    # It saves its index of blobs only every few seconds.
    SURVIVES_KILL = False

    def use_executable(self, executable: Path) -> None:
        [store] = self.stores
        store.command = [str(executable), f"--blobPort={store.port}"]
        store.command += [f"--blobHost={HOST}", "--silent", "--inMemoryPersistence"]
        store.environment |= {
            "AZURITE_ACCOUNTS": f"audit:{ENVIRONMENT['AZURE_STORAGE_KEY']}",
            "WAYLINE_ALLOW_UNSYNCED_STORE": "true",
        }

    def initialize_bucket(self) -> None:
        headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2021-12-02"}
        # The signature covers 11 standard headers, which are all absent.
        lines = ["PUT", *[""] * 11, *(f"{name}:{value}" for name, value in headers.items())]
        lines += ["/audit/audit/wayline", "restype:container"]
        key = base64.b64decode(ENVIRONMENT["AZURE_STORAGE_KEY"])
        signature = base64.b64encode(hmac.digest(key, "\n".join(lines).encode(), "sha256"))
        headers["Authorization"] = f"SharedKey audit:{signature.decode()}"
        with contextlib.closing(http.client.HTTPConnection(self.stores[0].address)) as connection:
            connection.request("PUT", "/audit/wayline?restype=container", headers=headers)
            response = connection.getresponse()
            if response.status != 201:
                raise RuntimeError(f"cannot create the container: {response.read()!r}")
        super().initialize_bucket()


EXTERNAL_CLUSTERS: dict[str, type[ExternalCluster]] = {
    "minio": MinioCluster,
    "ceph": CephCluster,
    "azurite": AzuriteCluster,
}
