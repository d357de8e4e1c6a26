"""Debian's Slurm on several real pagelend nodes, set up as docs/slurm.md says. It needs root and
cgroup v1.

All of it is in one new network namespace. Each node has its own host name, cgroups, run folder
and store. The partitions `paged` and `paged2` have the plugin and the submit filter, and `plain`
has not.
"""
import contextlib
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

from kit import PAGELEND, Result, Started, must, sh, wait_for

SLURM_CONF = """
ClusterName=test
SlurmctldHost=head(127.0.0.2)
SlurmUser=root
AuthInfo=socket={dir}/munge.sock
StateSaveLocation={dir}/state
SlurmdSpoolDir={dir}/spool-%n
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdPidFile={dir}/%n.pid
SlurmdLogFile={dir}/%n.log
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/cgroup
TaskPlugin=task/cgroup
JobAcctGatherType=jobacct_gather/linux
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0,bf_interval=1
SlurmdParameters=config_overrides
ReturnToService=2
MinJobAge=3600
JobSubmitPlugins=lua
Licenses=pagelend:{licences}
Prolog={dir}/prolog
Epilog={dir}/epilog
PlugStackConfig={dir}/plugstack.conf
NodeName=DEFAULT CPUs={cpus} RealMemory={megabytes}
{nodes}
PartitionName=paged Nodes=ALL Default=YES
PartitionName=paged2 Nodes=ALL
PartitionName=plain Nodes=ALL
{more}
"""
FILTER = """local pagelend = dofile("{prefix}/share/pagelend/slurm/submit.lua")
function slurm_job_submit(job, partitions, uid)
  local nodes = {{ paged = "{megabytes}M", paged2 = "{megabytes}M" }}
  return pagelend.submit(job, partitions, {{ nodes = nodes }})
end
function slurm_job_modify(change, job, partitions, uid)
  return pagelend.modify(change, job, uid)
end
"""
CONTROLLERS = ("memory", "freezer")


def remove_cgroup(top: Path) -> None:
    for _ in range(200):
        for folder, _, _ in os.walk(top, topdown=False):
            with contextlib.suppress(OSError):
                if Path(folder, "freezer.state").exists():
                    Path(folder, "freezer.state").write_text("THAWED")
                for pid in Path(folder, "cgroup.procs").read_text().split():
                    os.kill(int(pid), signal.SIGKILL)
                os.rmdir(folder)
        if not top.exists():
            return
        time.sleep(0.05)


class Site(contextlib.ExitStack):
    def __init__(
        self,
        nodes: int = 3,
        megabytes: int = 250,
        cpus: int = 4,
        plugin: str = "",
        more: str = "",
        licences: int = 2000,
        memory: str = "",
        settings: str = "",
    ) -> None:
        super().__init__()
        self.work = Path.cwd()
        self.dir, self.prefix, self.home = (
            self.work / "slurm",
            PAGELEND.parents[1],
            self.work / "home",
        )
        self.count, self.megabytes, self.cpus, self.plugin, self.more = (
            nodes,
            megabytes,
            cpus,
            plugin,
            more,
        )
        self.licences, self.memory = licences, memory or f"{megabytes}M"
        self.settings = settings
        self.holders: dict[str, int] = {}
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Site":
        try:
            self.set_up()
        except BaseException:
            self.close()
            raise
        return self

    def spawn(self, name: str, command: str) -> "subprocess.Popen[bytes]":
        with open(self.work / f"{name}.log", "a") as log:
            self.daemons[name] = subprocess.Popen(
                ["bash", "-c", f"exec {command}"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        return self.daemons[name]

    def machine(self, name: str, network: str) -> None:
        here = self.work / name
        here.mkdir()
        script = [
            f"hostname {name}",
            f"mount --bind {self.work}/hosts /etc/hosts",
            f"mount --bind {here} {self.work}/local",
        ]
        script.append("mount -t tmpfs none /sys/fs/cgroup")
        join = []
        for controller in CONTROLLERS:
            (self.cgroups[controller] / name).mkdir()
            join.append(f"echo $$ > {self.cgroups[controller]}/{name}/cgroup.procs")
            script.append(
                f"mkdir /sys/fs/cgroup/{controller}; mount -t cgroup -o {controller} none"
                f" /sys/fs/cgroup/{controller}"
            )
        if name == "head":
            script += ["ip link set lo up", "ip address add 127.0.0.2/8 dev lo"]
        script += [f"touch {here}/up", "exec sleep 1d"]
        (here / "join").write_text("\n".join([*join, 'exec "$@"']))
        inner = shlex.quote("set -e; " + "; ".join(script))
        self.holders[name] = self.spawn(
            name, f"sh {here}/join {network} unshare -m -u -C sh -c {inner}"
        ).pid
        wait_for((here / "up").exists, name)

    def root(self, name: str = "head") -> str:
        """The words that run a command as root on that machine."""
        return (
            f"sh {self.work}/{name}/join nsenter -n -m -u -C -t{self.holders[name]} env -i"
            f" --chdir={self.home} PATH={self.prefix}/bin:/usr/sbin:/usr/bin:/bin"
            f" SLURM_CONF={self.dir}/slurm.conf"
            f" HOME={self.home} PAGELEND_CONFIG={self.work}/pagelend.toml"
        )

    @property
    def user(self) -> str:
        return f"{self.root()} setpriv --reuid=nobody --regid=nogroup --clear-groups"

    def start_daemon(self, node: int) -> None:
        self.spawn(
            f"pagelend{node}", f"{self.root(f'n{node}')} pagelend node --host 127.0.1.{node + 1}"
        )

    def start_slurmd(self, node: int) -> None:
        self.spawn(f"slurmd{node}", f"{self.root(f'n{node}')} slurmd -D -N n{node}")

    def start_controller(self) -> None:
        self.spawn("slurmctld", f"{self.root()} slurmctld -D")

    def follow_licences(self, seconds: float = 1) -> None:
        self.spawn(
            "licences", f"{self.root()} {self.prefix}/share/pagelend/slurm/licences {seconds}"
        )

    def set_plugin(self, settings: str) -> None:
        (self.dir / "plugstack.conf").write_text(
            f"optional {self.prefix}/lib/pagelend/slurm-plugin.so partitions=paged,paged2"
            f" {settings}\n"
        )

    def set_up(self) -> None:
        own = {
            name: path
            for line in Path("/proc/self/cgroup").read_text().split()
            for _, name, path in [line.split(":", 2)]
        }
        if not set(CONTROLLERS) <= set(own):
            raise RuntimeError("this needs the memory and freezer controllers of cgroup v1")
        self.callback(lambda: [daemon.wait() for daemon in self.daemons.values()])
        self.cgroups = {
            name: Path(f"/sys/fs/cgroup/{name}{own[name]}") / self.work.name for name in CONTROLLERS
        }
        for folder in self.cgroups.values():
            folder.mkdir()
            self.callback(remove_cgroup, folder)
        must(
            f"mkdir {self.dir} local; mkdir -m 1777 {self.home}; {PAGELEND} keygen key; mungekey"
            f" --keyfile={self.dir}/munge.key"
        )
        names = [f"n{node}" for node in range(self.count)]
        Path("hosts").write_text(
            "127.0.0.1 localhost\n127.0.0.2 head\n"
            + "".join(f"127.0.1.{node + 1} n{node}\n" for node in range(self.count))
        )
        Path("pagelend.toml").write_text(
            f'hosts = "127.0.1.[1-{self.count}]"\nmemory = "{self.memory}"\nepoch ='
            f' "2s"\nalways_borrow = true\nkey_file = "{self.work}/key"\nrun_dir ='
            f' "{self.work}/local/run"\nstore_dir = "{self.work}/local/store"\n{self.settings}\n'
        )
        lines = "\n".join(
            f"NodeName=n{node} NodeAddr=127.0.1.{node + 1} Port={7000 + node}"
            for node in range(self.count)
        )
        values = {"dir": self.dir, "prefix": self.prefix, "megabytes": self.megabytes}
        files = {
            "slurm.conf": SLURM_CONF.format(
                **values, cpus=self.cpus, nodes=lines, more=self.more, licences=self.licences
            ),
            "cgroup.conf": "CgroupPlugin=cgroup/v1\nConstrainRAMSpace=yes\n",
            "job_submit.lua": FILTER.format(**values),
        }
        for hook in ("prolog", "epilog"):
            files[hook] = (
                f"#!/bin/sh\nexport PAGELEND_CONFIG={self.work}/pagelend.toml"
                f" SLURM_CONF={self.dir}/slurm.conf\nexec"
                f" {self.prefix}/share/pagelend/slurm/{hook}\n"
            )
        for name, text in files.items():
            (self.dir / name).write_text(text)
            (self.dir / name).chmod(0o755)
        self.set_plugin(self.plugin)
        self.machine("head", "unshare -n")
        for name in names:
            self.machine(name, f"nsenter -n -t{self.holders['head']}")
        munge = " ".join(
            f"--{option}={self.dir}/munge.{end}"
            for option, end in (
                ("socket", "sock"),
                ("key-file", "key"),
                ("pid-file", "pid"),
                ("seed-file", "seed"),
            )
        )
        self.spawn("munged", f"{self.root()} munged --foreground --force {munge}")
        for node in range(self.count):
            self.start_daemon(node)
        wait_for((self.dir / "munge.sock").exists, "munged")
        self.start_controller()
        for node in range(self.count):
            self.start_slurmd(node)
        wait_for(self.is_idle, "Slurm's nodes", 40)
        wait_for(
            lambda: self.admin("pagelend status --json").output.count(f'"members":{self.count}')
            == self.count,
            "pagelend's nodes",
            40,
        )

    def admin(self, command: str, name: str = "head", limit: float = 60) -> Result:
        return sh(f"{self.root(name)} bash -c {shlex.quote(command)}", limit)

    def begin(self, command: str) -> Started:
        return Started(f"{self.user} bash -c {shlex.quote(command)}")

    def call(self, command: str, limit: float = 60) -> Result:
        """Runs a command as an ordinary user on the login node."""
        return self.begin(command).wait(limit)

    def is_idle(self) -> bool:
        return self.call("sinfo -h -o %T").output == "idle\n"

    def submit(self, options: str, script: str) -> str:
        done = self.call(
            f"printf '%s\\n' '#!/bin/bash' {shlex.quote(script)} | sbatch --parsable {options}"
        )
        if done.status != 0:
            raise RuntimeError(f"sbatch {options}: {done}")
        return done.output.strip()

    def show(self, job: str, field: str) -> str:
        return self.call(f"squeue -hrt all -j {job} --Format={field}:").output.strip()

    def finish(self, job: str, limit: float = 100) -> str:
        """Waits for the job's end, and gives its state."""
        busy = {"PENDING", "RUNNING", "COMPLETING", "CONFIGURING", "SUSPENDED", "REQUEUED"}

        def ended() -> str:
            time.sleep(0.3)
            state = self.show(job, "State")
            return "" if busy & set(state.split()) else state

        return wait_for(ended, f"job {job} to end", limit)

    def output(self, job: str) -> str:
        file = self.home / f"slurm-{job}.out"
        return file.read_text(errors="replace") if file.exists() else ""
