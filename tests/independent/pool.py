"""A pool on this host, with a network namespace for each machine, and the harm done to it.

It must be made inside a network and a process namespace of its own, which run.py sees to.
"""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

LAUNCHER = "198.18.0.250"
SITE_ETCD = f"http://{LAUNCHER}:2379"


def shell(command):
    subprocess.run(command, shell=True, check=True)


class Machine:
    def __init__(self, pool, number):
        self.pool, self.number, self.lives = pool, number, 0
        self.address = f"198.18.0.{number}"
        self.disk = pool.disks / f"disk{number}"
        self.old_disk = pool.folder / f"disk{number}.old"
        self.core = pool.cores[number % len(pool.cores)] if pool.cores else None
        if pool.own_disks:
            self.disk.mkdir()
            shell(f"mount -t tmpfs -o size=400m small {self.disk}")
        self.anchor = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while self.network(self.anchor) == self.network("self"):
            time.sleep(0.01)
        self.inside = f"nsenter -t {self.anchor} -n"
        shell(f"ip link add m{number} type veth peer name eth0 netns {self.anchor}")
        shell(f"ip link set m{number} master lan up")
        shell(f"{self.inside} sh -c 'ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up'")

    @staticmethod
    def network(pid):
        with suppress(OSError):
            return os.readlink(f"/proc/{pid}/ns/net")

    @property
    def name(self):
        return f"m{self.number}-{self.lives}"

    @property
    def zone(self):
        return f"z{self.number % self.pool.zones}" if self.pool.zones else self.name

    def start(self):
        command = (
            f"{self.inside} holdfast agent --name {self.name} --listen {self.address}:7400"
            f" --join {self.pool.addresses} --data-dir {self.disk} --slots {self.pool.slots}"
        ) + (f" --zone {self.zone}" if self.pool.zones else "")
        if self.pool.site_etcd:
            command += f" --etcd {SITE_ETCD}"
        if self.core is not None:
            command = f"taskset -c {self.core} {command}"
        with open(self.pool.folder / f"m{self.number}.log", "a") as log:
            self.agent = subprocess.Popen(command.split(), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def signal(self, which):
        ours = self.network(self.anchor)
        # Twice, for a process that was being started the first time.
        for _ in range(2):
            for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
                if pid != self.anchor and self.network(pid) == ours:
                    with suppress(ProcessLookupError):
                        os.kill(pid, which)

    def unplug(self):
        shell(f"ip link set m{self.number} nomaster")

    def plug(self):
        shell(f"ip link set m{self.number} master lan")

    def mute(self, address):
        """What it sends there is lost without a word."""
        shell(f"{self.inside} ip neighbour replace {address} lladdr 02:00:00:00:00:01 dev eth0")

    def unmute(self):
        shell(f"{self.inside} ip neighbour flush dev eth0 nud permanent")

    def power_off(self):
        self.unplug()
        self.signal(signal.SIGKILL)
        self.agent.wait()

    def power_on(self, disk="own"):
        if disk != "own":
            shell(f"find {self.disk} -mindepth 1 -delete")
        if disk == "old" and self.old_disk.exists():
            shell(f"cp -a --sparse=always {self.old_disk}/. {self.disk}")
        self.lives += disk == "new"
        self.plug()
        self.start()

    def back_up(self):
        shutil.rmtree(self.old_disk, ignore_errors=True)
        # Files come and go while they are copied, as in any backup of a live machine.
        shell(f"cp -a --sparse=always {self.disk} {self.old_disk} 2> /dev/null || true")


class Pool:
    def __init__(self, folder, size, slots=2, zones=0, one_disk=False, own_disks=False, site_etcd=False, pinned=False, feigned=False):
        self.own_disks, self.site_etcd = own_disks, site_etcd
        self.cores = sorted(os.sched_getaffinity(0)) if pinned else []
        self.folder, self.slots, self.zones = folder, slots, zones
        self.one_disk, self.disks = one_disk, folder / "disks"
        self.disks.mkdir()
        if one_disk:
            shell(f"mount -t tmpfs -o size=2500m small {self.disks}")
        token = folder / "token"
        token.write_text(os.urandom(16).hex())
        token.chmod(0o600)
        os.environ["HOLDFAST_TOKEN_FILE"] = str(token)
        shell("ip link set lo up; ip link add lan address 02:00:00:00:00:fa type bridge")
        shell(f"ip address add {LAUNCHER}/24 dev lan; ip link set lan up")
        if feigned:
            self.feign_idleness()
        if site_etcd:
            self.start_etcd()
        self.machines = [Machine(self, number) for number in range(1, size + 1)]
        self.addresses = ",".join(f"{machine.address}:7400" for machine in self.machines)
        for machine in self.machines:
            machine.start()
        while not all(self.listens(machine) for machine in self.machines):
            time.sleep(0.1)
        shell(f"holdfast init --pool {self.addresses} > /dev/null 2>&1")

    def feign_idleness(self):
        """From now on /proc/stat says, in this run's namespace, that only the cores in `slow` are busy."""
        self.slow, idle, table = set(), dict.fromkeys(self.cores, 0.0), open(self.folder / "stat", "wb", buffering=0)

        def count():
            before = time.monotonic()
            while True:
                now = time.monotonic()
                for core in idle.keys() - self.slow:
                    idle[core] += 70 * (now - before)
                text = "".join(f"cpu{core} 0 0 0 {ticks:012.0f} 0 0 0 0 0 0\n" for core, ticks in idle.items())
                os.pwrite(table.fileno(), text.encode(), 0)
                before = now
                time.sleep(0.01)

        threading.Thread(target=count, daemon=True).start()
        shell(f"mount --bind {table.name} /proc/stat")

    def start_etcd(self):
        command = f"etcd --data-dir {self.folder}/etcd --listen-client-urls {SITE_ETCD} --advertise-client-urls {SITE_ETCD}"
        with open(self.folder / "etcd.log", "a") as log:
            self.etcd = subprocess.Popen(command.split(), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    @staticmethod
    def listens(machine):
        assert machine.agent.poll() is None, f"{machine.name} did not start"
        return subprocess.check_output(f"{machine.inside} ss -Htln sport = 7400", shell=True)

    def describe(self):
        """Writes down what every thread waits for, since all of them end with the run."""
        path = self.folder / "threads"
        shell(f"ps -eL -o pid,ppid,tid,stat,wchan:30,time,comm,args > {path}")
        return path

    def status(self):
        """What the pool says of each live machine, by name."""
        answer = subprocess.run(["holdfast", "status", "--json", "--pool", self.addresses], capture_output=True)
        with suppress(ValueError):
            return {machine["name"]: machine for machine in json.loads(answer.stdout)["machines"]}
        return {}
