"""A pool of Holdfast machines on this host, driven only through its commands.

Each machine is a network namespace with its own /dev/shm and data folder. The bridge lives in a
namespace of its own, from which the launcher runs, so the host's network is never touched.
"""
import json
import os
import secrets
import shutil
import signal
import subprocess
import time
from pathlib import Path

PORT = 7400


def ip(*words):
    return subprocess.run(["ip", *words], check=True, capture_output=True, text=True).stdout


class Pool:
    def __init__(self, holdfast, folder, machines, slots, pin=False):
        self.holdfast, self.folder, self.slots, self.pin = str(holdfast), Path(folder), slots, pin
        self.founders = machines
        self.hub = f"hf{os.getpid()}"
        self.address, self.agents, self.cores, self.alive = {}, {}, {}, []
        token = self.folder / "token"
        token.write_text(secrets.token_hex(32))
        token.chmod(0o600)
        self.env = {**os.environ, "HOLDFAST_TOKEN_FILE": str(token)}

    def __enter__(self):
        try:
            ip("netns", "add", self.hub)
            ip("-n", self.hub, "link", "add", "br0", "type", "bridge")
            ip("-n", self.hub, "addr", "add", "10.213.255.1/16", "dev", "br0")
            for link in ("lo", "br0"):
                ip("-n", self.hub, "link", "set", link, "up")
            names = [self.wire() for _ in range(self.founders)]
            for name in names:
                self.start(name)
            wait_for("init to succeed", lambda: self.ask("init").returncode == 0)
            wait_for("all machines to join", lambda: len(self.machines()) == self.founders)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for space in [self.space(name) for name in self.address] + [self.hub]:
            self.signal_space(space, signal.SIGKILL)
            subprocess.run(["ip", "netns", "del", space], capture_output=True)

    def space(self, name):
        return f"{self.hub}-{name}"

    def wire(self):
        index = len(self.address)
        name = f"m{index}"
        self.address[name] = f"10.213.{index // 250}.{index % 250 + 1}"
        space = self.space(name)
        ip("netns", "add", space)
        ip("-n", self.hub, "link", "add", name, "type", "veth", "peer", "eth0", "netns", space)
        ip("-n", self.hub, "link", "set", name, "master", "br0", "up")
        ip("-n", space, "addr", "add", f"{self.address[name]}/16", "dev", "eth0")
        for link in ("lo", "eth0"):
            ip("-n", space, "link", "set", link, "up")
        self.alive.append(name)
        return name

    def start(self, name):
        pin, share = [], []
        if self.pin:
            taken = {self.cores.get(other) for other in self.alive if other != name}
            free = sorted(os.sched_getaffinity(0) - taken)
            if not free:
                raise Failure("more machines than cores")
            self.cores[name] = free[0]
            pin = ["taskset", "-c", str(free[0])]
            share = ["--memory", "4G", "--log-budget", "1G"]  # or each takes the host's memory for its own
        own_shm = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs shm /dev/shm && exec "$@"', "sh"]
        with open(self.folder / f"{name}.log", "a") as log:
            self.agents[name] = subprocess.Popen(
                ["ip", "netns", "exec", self.space(name), *own_shm, *pin, self.holdfast, "agent", "--name", name,
                 "--listen", f"{self.address[name]}:{PORT}", "--join", self.addresses(),
                 "--data-dir", str(self.folder / name), "--slots", str(self.slots), *share],
                env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def add(self):
        self.start(self.wire())

    def addresses(self):
        return ",".join(f"{self.address[name]}:{PORT}" for name in self.alive[:5])

    def command(self, verb, *words):
        return ["ip", "netns", "exec", self.hub, self.holdfast, verb, "--pool", self.addresses(), *words]

    def ask(self, verb, *words):
        return subprocess.run(self.command(verb, *words), env=self.env, capture_output=True, text=True, timeout=60)

    def machines(self):
        reply = self.ask("status", "--json")
        return json.loads(reply.stdout)["machines"] if reply.stdout and "has not caught up" not in reply.stderr else []

    @staticmethod
    def pids(space):
        return subprocess.run(["ip", "netns", "pids", space], capture_output=True, text=True).stdout.split()

    def signal_space(self, space, number):
        for _ in range(3):  # again, for what forked meanwhile
            for pid in self.pids(space):
                try:
                    os.kill(int(pid), number)
                except ProcessLookupError:
                    pass

    def cut(self, name):
        ip("-n", self.hub, "link", "set", name, "nomaster")  # silent: the machine still sees a carrier

    def heal(self, name):
        ip("-n", self.hub, "link", "set", name, "master", "br0")

    def freeze(self, name):
        self.signal_space(self.space(name), signal.SIGSTOP)

    def thaw(self, name):
        self.signal_space(self.space(name), signal.SIGCONT)

    def crash(self, name):
        self.signal_space(self.space(name), signal.SIGKILL)
        self.agents[name].wait()

    def destroy(self, name):
        self.cut(name)
        self.crash(name)
        self.alive.remove(name)
        shutil.rmtree(self.folder / name, ignore_errors=True)


class Failure(Exception):
    pass


def wait_for(what, condition, seconds=90):
    deadline = time.time() + seconds
    while not (result := condition()):
        if time.time() > deadline:
            raise Failure(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return result
