"""What the cases on real NFS share. Each has a kernel NFS server of its own, behind a veth link,
and real nodes.
"""
import contextlib
import ctypes
import json
import os
import random
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import kit
from kit import PAGELEND, at_end, must, sh, wait_for

OWNER, OTHER, GROUP = 2001, 2002, 3000


def main(case: Callable[[], kit.Verdict]) -> NoReturn:
    kit.only_in_guest()
    ctypes.CDLL(None).unshare(
        0x20000
    )  # CLONE_NEWNS, or another case's server would keep these mounts.
    must("mount --make-rprivate /")
    kit.main(case)


def as_user(user: int = OWNER) -> str:
    return f"setpriv --reuid {user} --regid {user} --groups {GROUP}"


class Server:
    """Exports the folder `name`, with root_squash."""

    def __init__(self, name: str = "export", options: str = "no_subtree_check") -> None:
        self.folder, self.options = Path(name).resolve(), options
        self.folder.mkdir()
        self.folder.chmod(0o777)
        must(
            "modprobe -a nfsd nfs veth; ip link set lo up; mkdir -p /var/lib/nfs; touch"
            " /etc/exports;id _rpc || echo _rpc:x:900:65534::/run/rpcbind:/bin/false >> /etc/passwd"
        )
        self.machine = subprocess.Popen(
            "unshare --net --mount --uts --pid --kill-child sleep infinity".split()
        )
        at_end.callback(self.machine.kill)
        pid = self.machine.pid
        self.first = int(
            wait_for(Path(f"/proc/{pid}/task/{pid}/children").read_text, "the server's namespaces")
        )
        net = f"10.{pid >> 8 & 255}.{pid & 255}"
        self.link, self.client, self.address = f"nfs{pid}", f"{net}.1", f"{net}.2"
        must(
            f"ip link add {self.link} type veth peer name eth0 netns {self.first};"
            f"ip address add {self.client}/24 dev {self.link}; ip link set {self.link} up"
        )
        self.do(
            f"""ip address add {self.address}/24 dev eth0; ip link set eth0 up; ip link set lo up
            hostname {self.link}
            mount -t tmpfs none /run; mount -t tmpfs none /var/lib/nfs
            mkdir /run/rpcbind /var/lib/nfs/{{v4recovery,sm,sm.bak}}
            touch /var/lib/nfs/{{etab,rmtab}}; mount -t nfsd nfsd /proc/fs/nfsd
            rpcbind; rpc.mountd"""
        )
        self.export()
        self.start()
        at_end.callback(self.stop)
        self.do("echo Y > /proc/fs/lockd/nlm_end_grace")

    def do(self, script: str) -> str:
        """Runs it on the server's machine."""
        return must(f"nsenter -t {self.first} -n -m -u -p bash -ec '{script}'")

    def export(self) -> None:
        self.do(f"exportfs -o rw,root_squash,fsid=0,{self.options} {self.client}:{self.folder}")

    def start(self, grace: int = 10) -> None:
        self.do(f"rpc.nfsd --grace-time {grace} 4")

    def stop(self) -> None:
        self.do("rpc.nfsd 0")

    def cut_off(self) -> None:
        self.do("tc qdisc replace dev eth0 root netem loss 100%")
        at_end.callback(self.delay, 0)

    def delay(self, milliseconds: int) -> None:
        """It also ends `cut_off`."""
        self.do(f"tc qdisc replace dev eth0 root netem loss 0% delay {milliseconds}ms limit 10000")

    def mount(self, version: str = "4.2", at: str = "nfs", options: str = "nolock") -> None:
        version = os.environ.get("NFS_VERSION", version)
        path = self.folder if version == "3" else "/"
        if options == "lock":
            must(
                "mkdir -p /run/rpcbind /var/lib/nfs/{sm,sm.bak}; cd /; pidof rpc.statd || {"
                " rpcbind; rpc.statd; }"
            )
            self.do("rpc.statd")
        must(f"mkdir -p {at}; mount.nfs -o" f" vers={version},{options} {self.address}:{path} {at}")
        at_end.callback(
            sh, f"umount -c -i {os.path.abspath(at)} || umount -c -i -l {os.path.abspath(at)}"
        )


def write(path: str, mib: int, mode: int = 0o644, owner: int = OWNER) -> bytes:
    """So many MiB, of which no two pages are equal."""
    content = b"".join(os.urandom(16) * 256 for _ in range(mib * 256))
    Path(path).write_bytes(content)
    os.chown(path, owner, GROUP)
    os.chmod(path, mode)
    os.utime(path, (os.stat(path).st_mtime - 60,) * 2)
    return content


class Site:
    """Real nodes, which read files with O_DIRECT. A local cluster's do not."""

    def __init__(self, nodes: int = 1, **settings: Any) -> None:
        self.net = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self.folder, self.daemons = Path("site").resolve(), {}
        must(f"mkdir site; {PAGELEND} keygen site/key")
        for node in range(nodes):
            all_settings = {
                "hosts": f"{self.net}.[1-{nodes}]",
                "memory": "32M",
                "epoch": "2s",
                "key_file": f"{self.folder}/key",
                "always_borrow": True,
                "lend_when_busy": True,
                "run_dir": f"{self.folder}/run{node}",
                "store_dir": f"{self.folder}/store{node}",
                **settings,
            }
            Path(f"site/{node}.toml").write_text(
                "".join(f"{name} = {json.dumps(value)}\n" for name, value in all_settings.items())
            )
            self.start(node)
        at_end.callback(self.end)
        wait_for(
            lambda: [each.get("members") for each in self.status().get("nodes", [])]
            == [nodes] * nodes,
            "the nodes",
            120,
        )

    def start(self, node: int = 0) -> None:
        with open(f"{self.folder}/{node}.log", "a") as log:
            self.daemons[node] = subprocess.Popen(
                f"{self.verb('node', node)} --host {self.net}.{node + 1}".split(),
                stdout=log,
                stderr=log,
            )

    def end(self) -> None:
        for daemon in self.daemons.values():
            daemon.send_signal(signal.SIGTERM)
        for daemon in self.daemons.values():
            with contextlib.suppress(subprocess.TimeoutExpired):
                daemon.wait(10)
            daemon.kill()

    def verb(self, name: str, node: int = 0) -> str:
        return f"{PAGELEND} {name} --config {self.folder}/{node}.toml"

    def run(self, options: str = "", node: int = 0, user: int = OWNER) -> str:
        return f"{as_user(user)} {self.verb('run', node)} {options} --"

    def status(self) -> dict[str, Any]:
        return json.loads(sh(f"{self.verb('status')} --json").output or "{}")

    def mount(self, source: str = "nfs", at: str = "mount", node: int = 0) -> None:
        must(f"mkdir -p {at}; {self.verb('mount', node)} {source} {at}")
        at_end.callback(sh, f"umount -c -l {os.path.abspath(at)}")
