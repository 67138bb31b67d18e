"""A real local cluster for the tests, with TLS switched on although it listens on loopback."""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
_TLS = "-Dhalyard.tls=always"


def free_base_port() -> int:
    """The first of a hundred free ports, above the console tests' and below those that the system hands out."""
    for base in random.sample(range(24_000, 32_000, 100), 50):
        with contextlib.suppress(OSError):
            for port in range(base, base + 100):
                socket.create_server(("127.0.0.1", port)).close()
            return base
    raise AssertionError("found no free ports")


class Cluster:
    def __init__(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="halyard-python-"))
        self.ca_file = self.folder / "ca.pem"

    def start(self) -> None:
        self.run("up", "--shards", "2", "--base-port", str(free_base_port()))
        nodes = json.loads(self.run("status", "--json"))["nodes"]
        self.gateways = [node["http"].replace("http:", "https:") for node in nodes if node.get("http")]

    def stop(self) -> None:
        try:
            self.run("down")
        finally:
            shutil.rmtree(self.folder)

    def key(self, firm: int) -> str:
        lines = (self.folder / "keys.properties").read_text().splitlines()
        return next(line.partition("=")[2] for line in lines if line.startswith(f"firm-{firm}="))

    def run(self, command: str, *words: str) -> str:
        options = f"{os.environ.get('HALYARD_JAVA_OPTS', '')} {_TLS}"
        environment = {**os.environ, "HALYARD_JAVA_OPTS": options, "HALYARD_NODE_JAVA_OPTS": _TLS}
        arguments = [str(ROOT / "halyard"), *command.split(), "--dir", str(self.folder), *words]
        done = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=600)
        if done.returncode:
            raise AssertionError(f"halyard {command} failed: {done.stderr}")
        return done.stdout
