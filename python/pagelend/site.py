"""Real nodes (`pagelend node --config`) on loopback addresses, with nothing injected."""

import json
import random
import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from pagelend.cluster import Word, holder_of, wait_for


class Site:
    """The nodes share one machine, so each has folders, and a configuration file, of its own."""

    def __init__(self, program: Path, folder: Path, nodes: int, **settings: object) -> None:
        self.program = program
        self.dir = folder
        self.key = folder / "key"
        self.daemons: dict[int, subprocess.Popen[bytes]] = {}
        draw = random.SystemRandom()
        network = f"127.{draw.randrange(1, 255)}.{draw.randrange(1, 255)}"
        self.hosts = [f"{network}.{node + 1}" for node in range(nodes)]
        self.settings = {
            "hosts": f"{network}.[1-{nodes}]",
            "port": draw.randrange(10000, 32000),
            "memory": "32M",
            "epoch": "500ms",
            "key_file": str(self.key),
            "always_borrow": True,  # Or a quick disk would leave the lenders idle.
            **settings,
        }
        folder.mkdir()
        subprocess.run([program, "keygen", self.key], check=True, stdout=subprocess.DEVNULL)
        for node in range(nodes):
            self.configure(node)

    def config(self, node: int) -> Path:
        return self.dir / f"node{node}.toml"

    def configure(self, node: int, **changes: object) -> None:
        folders = {"run_dir": f"{self.dir}/run{node}", "store_dir": f"{self.dir}/store{node}"}
        settings = {**self.settings, **folders, **changes}
        lines = [f"{name} = {json.dumps(value)}\n" for name, value in settings.items()]
        self.config(node).write_text("".join(lines))

    def command(self, node: int, verb: str, *words: Word) -> list[str]:
        """The command line of `pagelend VERB WORDS` on the node's machine."""
        host = ["--host", self.hosts[node]] if verb in ("node", "doctor") else []
        return [str(w) for w in (self.program, verb, "--config", self.config(node), *host, *words)]

    def job(self, node: int, command: Sequence[Word]) -> list[str]:
        return self.command(node, "run", "--", *command)

    def call(self, node: int, verb: str, *words: Word, **how: Any) -> str:
        return subprocess.check_output(
            self.command(node, verb, *words), text=True, timeout=60, **how
        )

    def nodes(self, **how: Any) -> list[dict[str, Any]]:
        return json.loads(self.call(0, "status", "--json", **how))["nodes"]

    def answer_of(self, node: int) -> dict[str, Any]:
        """The node's status. A busy node can miss a survey, so this asks until it answers."""
        return wait_for(lambda: (told := self.nodes()[node])["up"] and told, f"node {node}")

    def start(self, node: int, **how: Any) -> None:
        self.daemons[node] = subprocess.Popen(self.command(node, "node"), **how)

    def wait_until_joined(self) -> None:
        def joined() -> bool:
            return all(node.get("members") == len(self.hosts) for node in self.nodes())

        wait_for(joined, "all nodes to join")

    def kill(self) -> None:
        """Kills the holders too, so that no job waits for another daemon."""
        for daemon in self.daemons.values():
            daemon.send_signal(signal.SIGSTOP)  # It would start another.
            if daemon.poll() is None and (holder := holder_of(daemon.pid)):
                os.kill(holder, signal.SIGKILL)
            daemon.kill()
            daemon.wait()
