"""Real nodes at MTU 1500, behind the verbs of a local cluster that a round needs."""

import json
import signal
import subprocess

from pagelend.cluster import wait_for
from pagelend.lan import Lan, inside

STEADY_LOSS = 0.001


def ports(nodes):
    return "{" + ", ".join(f'"port{node}"' for node in nodes) + "}"


class Ethernet(Lan):
    """The disk is the machine's own, so a power loss is only a kill."""

    def __init__(self, program, folder, nodes, disk, **settings):
        super().__init__(program, folder, nodes, **settings)
        self.size = nodes
        self.options = settings

    def __enter__(self):
        super().__enter__()
        self.lose(STEADY_LOSS)
        return self

    def start(self, node, **_):
        with open(self.dir / f"log{node}", "a") as log:
            super().start(node, stderr=log)

    def kill(self, *nodes):
        for node in nodes or self.daemons:
            self.daemons[node].kill()
            self.daemons[node].wait()

    def power_loss(self, *nodes):
        self.kill(*nodes)

    def restart(self, *nodes):
        for node in nodes:
            self.start(node)
            wait_for(lambda node=node: self.answers(node), f"node {node} to start")

    def answers(self, node):
        listing = subprocess.run(self.volume_command(node, "list"), capture_output=True)
        return listing.returncode == 0

    def pause(self, *nodes):
        for node in nodes:
            self.daemons[node].send_signal(signal.SIGSTOP)

    def resume(self, *nodes):
        for node in nodes:
            self.daemons[node].send_signal(signal.SIGCONT)

    def drop(self, table, *matches):
        """Replaces the switch's table of that name."""
        rules = "".join(f"{match} drop\n" for match in matches)
        script = f"""add table bridge {table}
            flush table bridge {table}
            table bridge {table} {{
              chain lose {{
                type filter hook forward priority 0
                {rules}
              }}
            }}"""
        inside(self.switch, "nft", "--file", "-", script=script)

    def partition(self, side, others, one_way):
        cuts = [(side, others)] if one_way else [(side, others), (others, side)]
        self.drop("cut", *(f"iifname {ports(a)} oifname {ports(b)}" for a, b in cuts))

    def heal(self):
        self.drop("cut")

    def fault(self, *nodes, loss=0, seed=None):
        for node in nodes:
            match = f"oifname {ports([node])} numgen random mod 100 < {round(loss * 100)}"
            self.drop(f"node{node}", *([match] if loss else []))

    def status(self):
        return json.loads(self.call(0, "status", "--json"))

    def job(self, node, command, report):
        return self.command(node, "run", "--report", report, "--", *command)

    def volume_command(self, node, verb, *words):
        return [self.program, "volume", verb, "--config", self.config(node), *words]

    def create_volume(self, node, name, size):
        command = self.volume_command(node, "create", name, size)
        return subprocess.check_output(command, text=True).strip()

    def store_dir(self, node):
        return self.dir / f"store{node}"
