"""Debian's Slurm on the nodes of a Site, in a network namespace of its own. It needs root."""

import contextlib
import re
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from pagelend.cluster import Word, wait_for
from pagelend.site import Site

CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={folder}/munge.sock
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
SlurmdLogFile={folder}/%n.log
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0,bf_interval=1
SlurmdParameters=config_overrides
JobAcctGatherType=jobacct_gather/linux
JobAcctGatherFrequency=1
JobAcctGatherParams=OverMemoryKill
Prolog={folder}/prolog
Epilog={folder}/epilog
PlugStackConfig={folder}/plugstack.conf
NodeName=DEFAULT CPUs=2 RealMemory={megabytes}
{nodes}
PartitionName=all Nodes=ALL Default=YES
PartitionName=paged Nodes=ALL
PartitionName=night Nodes=ALL
{more}
"""


@contextlib.contextmanager
def running(*command: Word, **how: Any) -> Iterator["subprocess.Popen[Any]"]:
    with subprocess.Popen([str(word) for word in command], **how) as process:
        try:
            yield process
        finally:
            process.terminate()


class Slurm(contextlib.ExitStack):
    """Its nodes n0, n1, ... are the site's first. Of its partitions, "all" lacks the plugin."""

    def __init__(
        self, site: Site, work: Path, nodes: int = 1, megabytes: int = 1000, more: str = ""
    ) -> None:
        super().__init__()
        self.site, self.work, self.nodes = site, work, nodes
        self.dir = work / "slurm"
        self.shipped = site.program.parents[1] / "share/pagelend/slurm"
        self.as_root: list[str] = []
        self.dir.mkdir()
        host = socket.gethostname().partition(".")[0]
        lines = (
            f"NodeName=n{node} NodeHostname={host} NodeAddr=127.0.0.1 Port={7000 + node}"
            for node in range(nodes)
        )
        values = {"host": host, "folder": self.dir, "megabytes": megabytes}
        (self.dir / "slurm.conf").write_text(
            CONFIGURATION.format(**values, nodes="\n".join(lines), more=more)
        )
        for hook in ("prolog", "epilog"):
            config = f"PAGELEND_CONFIG={site.dir}/node${{SLURMD_NODENAME#n}}.toml"
            (self.dir / hook).write_text(f"#!/bin/sh\n{config} exec {self.shipped / hook}\n")
            (self.dir / hook).chmod(0o755)
        self.set_plugin("")

    def set_plugin(self, settings: str) -> None:
        plugin = next(self.site.program.parents[1].rglob("slurm-plugin.so"))
        line = f"optional {plugin} partitions=night,paged {settings}\n"
        (self.dir / "plugstack.conf").write_text(line)

    def set_filter(self, table: str) -> None:
        """It takes JobSubmitPlugins=lua."""
        (self.dir / "job_submit.lua").write_text(
            f"""local pagelend = dofile("{self.shipped}/submit.lua")
            function slurm_job_submit(job, partitions, uid)
              return pagelend.submit(job, partitions, {table})
            end
            function slurm_job_modify(change, job, partitions, uid)
              return pagelend.modify(change, job, uid)
            end"""
        )

    def start(self) -> None:
        self.start_network()
        self.start_daemon("slurmctld", "-D")
        for node in range(self.nodes):
            self.start_daemon(f"PAGELEND_CONFIG={self.site.config(node)}", "slurmd", f"-DNn{node}")
        wait_for(self.is_idle, "Slurm's nodes", 60)

    def start_network(self) -> None:
        subprocess.run(["mungekey", f"--keyfile={self.dir}/munge.key"], check=True)
        files = {"socket": "sock", "key-file": "key", "pid-file": "pid", "seed-file": "seed"}
        munge = [f"--{option}={self.dir}/munge.{end}" for option, end in files.items()]
        # Slurm resolves no name on a machine whose only address is 127.0.0.1.
        script = "ip link set lo up && ip address add 127.0.0.2/8 dev lo && echo && exec sleep 1d"
        holder = self.enter_context(
            running("unshare", "-n", "sh", "-c", script, stdout=subprocess.PIPE)
        )
        assert holder.stdout and holder.stdout.readline()
        self.as_root = ["nsenter", "-n", f"-t{holder.pid}", "env", f"--chdir={self.work}"]
        self.as_root += [f"SLURM_CONF={self.dir}/slurm.conf", f"HOME={self.work}"]
        self.as_root += [f"PAGELEND_CONFIG={self.site.config(0)}"]
        self.enter_context(running("munged", "--foreground", "--force", *munge))
        wait_for((self.dir / "munge.sock").exists, "munged")

    def start_daemon(self, *words: Word) -> None:
        self.enter_context(running(*self.as_root, *words))

    def following(self) -> Any:
        """Runs the script for licences. It asks node 0, as the site's network is not Slurm's."""
        config = self.dir / "without-key.toml"
        config.write_text(self.site.config(0).read_text().replace(str(self.site.key), "/no/key"))
        script = [f"PAGELEND_CONFIG={config}", f"{self.shipped}/licences", "0.5"]
        return running(*self.as_root, *script, stdout=subprocess.DEVNULL)

    def held_back(self) -> int:
        found = re.search(r"pagelend:(\d+)", self.call("scontrol", "show", "reservation").stdout)
        return int(found[1]) if found else 0

    @property
    def as_user(self) -> list[str]:
        return [*self.as_root, "setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]

    def call(self, *words: Word) -> "subprocess.CompletedProcess[str]":
        command = [*self.as_user, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, input="")

    def submit(self, *words: Word) -> str:
        done = self.call("sbatch", "--parsable", "-p", "paged", *words)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def show(self, job: str, field: str) -> str:
        """A field of squeue's --Format, with a line for each task of an array."""
        return self.call("squeue", "-hrt", "all", "-j", job, f"--Format={field}:").stdout.strip()

    def is_idle(self) -> bool:
        return self.call("sinfo", "--noheader", "--format=%T").stdout == "idle\n"
