"""Starts a small cluster of real processes on free loopback ports."""

import re
import socket
import subprocess
import time
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from random import randrange

from gateway import Gateway, ViolationError

STORE_COUNT = 3
PORTS_PER_NODE = 3
START_TIMEOUT_SECONDS = 180
# Failures that a node survives, but that no input may cause.
LOGGED_FAULT = re.compile(r"OutOfMemoryError|OutOfDirectMemoryError|StackOverflowError")


@dataclass(frozen=True)
class Memory:
    """The `--memory` of each role."""

    store: str
    registry: str
    gateway: str


def is_port_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


def find_free_ports(count: int) -> list[int]:
    """Searches below the ephemeral range, from which a starting node takes ports of its own."""
    return list(islice(filter(is_port_free, range(randrange(2_000, 7_000), 7_700)), count))


class Cluster:
    """One registry node, three store nodes and one gateway, with their files in `directory`."""

    def __init__(self, command: str, directory: Path) -> None:
        self.command = command
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.gateway_port = 0

    def start(self, memory: Memory, base_port: int) -> None:
        """Returns when the gateway serves. With a `base_port` of 0, it uses any free ports."""
        count = PORTS_PER_NODE * (STORE_COUNT + 1) + 1
        ports = list(range(base_port, base_port + count)) if base_port else find_free_ports(count)
        self.gateway_port = ports.pop()
        registry = f"127.0.0.1:{ports[0]}"
        stores = []
        for index in range(STORE_COUNT + 1):
            port, peer_port, metrics_port = ports[index * PORTS_PER_NODE :][:PORTS_PER_NODE]
            name = f"store-{index}" if index else "registry"
            options = [f"--port={port}", f"--peer-port={peer_port}"]
            options += [f"--metrics-port={metrics_port}", f"--registry={registry}"]
            options += [f"--data-dir={self.directory / name}"]
            if index:
                stores.append(f"127.0.0.1:{port}")
                options += ["--role=store", f"--memory={memory.store}"]
                options += [f"--id={name}", f"--zone={name}"]
            else:
                options += ["--role=registry", f"--memory={memory.registry}", "--format"]
            self._start_node(name, options)
        options = ["--role=gateway", f"--port={self.gateway_port}", f"--memory={memory.gateway}"]
        self._start_node("gateway", [*options, f"--stores={','.join(stores)}"])
        self._wait_until_serving()

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                tail = "\n".join(self._read_log(name)[-15:])
                raise ViolationError(f"{name} exited with code {process.returncode}:\n{tail}")

    def find_logged_faults(self) -> list[str]:
        """Returns the first logged fault of each node that has one."""
        faults = []
        for name in self.processes:
            lines = [line for line in self._read_log(name) if LOGGED_FAULT.search(line)]
            faults += [f"{name} logged: {line[:300]}" for line in lines[:1]]
        return faults

    def _read_log(self, name: str) -> list[str]:
        return (self.directory / f"{name}.log").read_text(errors="replace").splitlines()

    def _start_node(self, name: str, options: list[str]) -> None:
        with (self.directory / f"{name}.log").open("wb") as log:
            self.processes[name] = subprocess.Popen(
                [self.command, "server", *options], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def _wait_until_serving(self) -> None:
        gateway = Gateway(self.gateway_port)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.check_processes()
            try:
                if len(gateway.send("GET", "/v1/cluster").get("store_nodes", [])) == STORE_COUNT:
                    return
            except OSError:
                pass
            time.sleep(0.2)
        raise ViolationError(f"the cluster did not start within {START_TIMEOUT_SECONDS} s")
