"""Real nodes in network namespaces of their own, joined by a switch that can lose packets."""

import subprocess
import uuid
from pathlib import Path

from pagelend.cluster import Word
from pagelend.site import Site


def enter(namespace: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace}"]


def inside(namespace: str, *command: str, script: str = "") -> str:
    return subprocess.check_output([*enter(namespace), *command], input=script, text=True)


def ip(namespace: str, *commands: str) -> None:
    inside(namespace, "ip", "-batch", "-", script="\n".join(commands))


class Lan(Site):
    """`with Lan(program, folder, nodes=4) as lan:` starts and ends one. It needs root.

    Every packet crosses the switch by itself, as on a wire, whatever a sender hands to its kernel.
    """

    def __init__(
        self, program: Path, folder: Path, nodes: int, mtu: int = 1500, **settings: object
    ) -> None:
        super().__init__(program, folder, nodes, hosts=f"192.0.2.[1-{nodes}]", **settings)
        self.hosts = [f"192.0.2.{node + 1}" for node in range(nodes)]
        self.mtu = mtu
        self.switch = f"pagelend-{uuid.uuid4().hex[:8]}"
        self.namespaces = [f"{self.switch}-{node}" for node in range(nodes)]

    def __enter__(self) -> "Lan":
        try:
            for namespace in (self.switch, *self.namespaces):
                subprocess.run(["ip", "netns", "add", namespace], check=True)
            ip(self.switch, "link add switch up type bridge")
            for node in range(len(self.hosts)):
                self.plug_in(node)
                self.start(node, stderr=subprocess.DEVNULL)
            self.wait_until_joined()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        for namespace in (self.switch, *self.namespaces):
            subprocess.run(["ip", "netns", "delete", namespace])

    def plug_in(self, node: int) -> None:
        peer = f"peer name wire mtu {self.mtu} netns {self.namespaces[node]}"
        ip(self.switch, f"link add port{node} up mtu {self.mtu} master switch type veth {peer}")
        ip(
            self.namespaces[node],
            f"address add {self.hosts[node]}/24 dev wire",
            "link set wire up gso_max_segs 1",
            "link set lo up",
        )
        # The receiver may merge packets again, as a network card's driver does. veth's does so only
        # if its peer has no segmentation offload.
        inside(self.switch, "ethtool", "--features", f"port{node}", "tso", "off")
        inside(self.namespaces[node], "ethtool", "--features", "wire", "gro", "on")

    def put_behind_uplink(self, nodes: range, gbps: float, buffer_kib: int) -> None:
        """What these nodes receive from all others then shares one link, with such a buffer."""
        pair = f"mtu {self.mtu} master switch type veth peer name leaf mtu {self.mtu}"
        ip(
            self.switch,
            "link add name rack up type bridge",
            f"link add name spine up {pair}",
            "link set leaf up master rack",
            *(f"link set port{node} master rack" for node in nodes),
        )
        shape = f"tbf rate {gbps}gbit burst 32kb limit {buffer_kib}kb"
        inside(self.switch, "tc", "qdisc", "add", "dev", "spine", "root", *shape.split())

    def route_through(self, mtu: int, tells: bool) -> None:
        """The switch becomes a router with a smaller MTU, which may keep that to itself."""
        router = "192.0.2.254"
        inside(self.switch, "sysctl", "-q", "net.ipv4.ip_forward=1")
        silenced = "icmp type redirect" if tells else "ip protocol icmp"
        rules = f"""table ip router {{
              chain silence {{
                type filter hook output priority 0
                {silenced} drop
              }}
            }}"""
        inside(self.switch, "nft", "--file", "-", script=rules)
        routes = (f"route add {host} dev switch mtu lock {mtu}" for host in self.hosts)
        ip(self.switch, f"address add {router}/24 dev switch", *routes)
        for namespace in self.namespaces:
            ip(namespace, *(f"route add {host} via {router}" for host in self.hosts))

    def command(self, node: int, verb: str, *words: Word) -> list[str]:
        return enter(self.namespaces[node]) + super().command(node, verb, *words)

    def lose(self, share: float) -> None:
        """From now on the switch drops this share of all packets, at random."""
        rules = f"""flush ruleset
            table bridge faults {{
              chain lose {{
                type filter hook forward priority 0
                numgen random mod 1000000 < {round(share * 1e6)} drop
              }}
            }}"""
        inside(self.switch, "nft", "--file", "-", script=rules)
