"""Starts real Wayline processes on free loopback ports."""

import contextlib
import os
import random
import socket
import subprocess
from dataclasses import dataclass

from support import REPOSITORY

LAUNCHER = REPOSITORY / "wayline"


@contextlib.contextmanager
def reserve_ports(count):
    """Yields consecutive free ports. `dev.wayline.cluster.Ports` explains the reservation."""
    for first_port in random.SystemRandom().sample(range(20_000, 32_000), 100):
        ports = range(first_port, first_port + count)
        with contextlib.ExitStack() as reservations:
            try:
                for port in ports:
                    reservation = reservations.enter_context(socket.socket())
                    reservation.bind(("127.0.0.1", port))
                    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            except OSError:
                continue
            yield ports
            return
    raise OSError(f"found no {count} consecutive free ports")


def create_environment(**variables):
    """Returns this process's environment without the settings of any other cluster."""
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("AWS_", "WAYLINE_"))
    }
    return inherited | {
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        **variables,
    }


@contextlib.contextmanager
def start_wayline(*arguments):
    command = [LAUNCHER, *arguments]
    # The optimizing compiler would use more CPU time than it saves in so short a run.
    flag = "-XX:TieredStopAtLevel=1"
    environment = create_environment(WAYLINE_SERVER_JVM_FLAGS=flag, WAYLINE_STORE_JVM_FLAGS=flag)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@dataclass
class DevCluster:
    process: subprocess.Popen
    endpoints: list[str]

    def signal_server(self, endpoint, signal_number):
        command = ["pgrep", "-P", str(self.process.pid), "-f", f"listen={endpoint}"]
        os.kill(int(subprocess.check_output(command)), signal_number)


@contextlib.contextmanager
def start_dev_cluster(data_directory, *flags):
    with (
        reserve_ports(3) as ports,
        start_wayline(
            "dev", f"--port={ports[0]}", f"--data-dir={data_directory}", *flags
        ) as process,
    ):
        endpoints = [f"127.0.0.1:{port}" for port in ports]
        if not any(",".join(endpoints) in line for line in process.stdout):
            raise RuntimeError(f"wayline dev exited with status {process.wait()}")
        yield DevCluster(process, endpoints)
