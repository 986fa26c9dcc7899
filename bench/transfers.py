#!/usr/bin/env python3
"""Prints what generations and a restore cost, in seconds for each GB of state, on four agents over loopback.

One machine runs the ranks and two hold their checkpoints. After some saves a spare joins, and the first machine is killed.
The processor's seconds are those of the ranks and of the agents, without what the kernel does in interrupts.
"""
import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Event = dict[str, Any]
PATIENCE = 120


def family(pid: int) -> list[int]:
    found = [pid]
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            found += [it for child in children.read_text().split() for it in family(int(child))]
    return found


def processor_seconds(pid: int) -> float:
    try:
        return time.clock_gettime(~pid << 3 | 2)  # as clock_getcpuclockid makes it
    except OSError:
        return 0


def kill(process: subprocess.Popen[bytes]) -> None:
    for pid in family(process.pid) if process.poll() is None else []:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    process.wait()


@dataclass
class Pool:
    options: argparse.Namespace
    folder: Path
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)
    rank_pids: list[int] = field(default_factory=list)
    history: list[tuple[float, dict[str, float]]] = field(default_factory=list)

    def address(self, machine: int) -> str:
        return f"127.0.0.1:{self.options.port + 10 * machine}"

    def start(self, name: str, machine: int, *arguments: object) -> subprocess.Popen[bytes]:
        """The spare has the cores of the machine that it replaces."""
        cores = sorted(os.sched_getaffinity(0))
        cores = (cores[machine % 3::3] or cores)[:self.options.cores_each]
        command = ["taskset", "-c", ",".join(map(str, cores)), self.options.dist / "bin/holdfast", *map(str, arguments)]
        environment = os.environ | {"HOME": str(self.folder), "HOLDFAST_TOKEN_FILE": str(self.folder / "token")}
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(command, env=environment, cwd=self.folder / "job", stdout=log, stderr=log)
        return self.processes[name]

    def agent(self, name: str, machine: int, slots: int) -> None:
        self.start(name, machine, "agent", "--listen", self.address(machine), "--join", self.address(1), "--name", name,
                   "--data-dir", self.folder / name, "--slots", slots, "--patience", "2s", "--log-level", "debug")

    def events(self) -> Iterator[Event]:
        deadline, line = time.monotonic() + PATIENCE, ""
        with (self.folder / "events").open() as file:
            while time.monotonic() < deadline and self.processes["job"].poll() is None:
                line += file.readline()
                if not line.endswith("\n"):
                    self.history.append((time.time(), self.used()))
                    time.sleep(0.01)
                    continue
                event, line = json.loads(line), ""
                self.rank_pids += [event["pid"]] if "pid" in event else []
                yield event
        raise SystemExit("the job has ended or is stuck:\n" + (self.folder / "job.log").read_text())

    def used(self) -> dict[str, float]:
        agents = {name: processor_seconds(it.pid) for name, it in self.processes.items() if name not in ("init", "job")}
        return {"ranks": sum(map(processor_seconds, set(self.rank_pids)))} | agents


def launch(pool: Pool) -> None:
    options, folder = pool.options, pool.folder
    (folder / "job").mkdir()
    (folder / "events").touch()
    (folder / "token").touch(0o600)
    (folder / "token").write_text(os.urandom(24).hex())
    subprocess.run(["mpicc.mpich", "-O2", "-o", folder / "job/state", Path(__file__).with_name("state.c")], check=True)
    for machine, name in enumerate(["host", "holder1", "holder2"]):
        pool.agent(name, machine, 0 if machine else options.ranks)
    time.sleep(1)
    pool.start("init", 1, "init", "--pool", pool.address(1)).wait()
    pool.start("job", 1, "run", "--pool", pool.address(1), "-n", options.ranks, "--events", folder / "events",
               "--checkpoint-every", options.every, *options.run_options.split(), "./state", options.rank_mb)


def measure(pool: Pool) -> None:
    options, events = pool.options, pool.events()
    gigabytes, ranks_before = options.ranks * options.rank_mb / 1000, 0.0

    def of_all_ranks(kind: str) -> list[Event]:
        return [next(it for it in events if it["event"] == kind) for _ in range(options.ranks)]

    def report(label: str, began: float, ended: float, host: str) -> None:
        """A snapshot comes before `began`, so the ranks count from the last report."""
        nonlocal ranks_before
        before, now = next(used for at, used in reversed(pool.history) if at <= began), pool.used()
        before, ranks_before = before | {"ranks": ranks_before}, now["ranks"]
        spent = {name: (now[name] - before[name]) / gigabytes for name in ["ranks", host, "holder1", "holder2"]}
        parts = ", ".join(f"{name} {it:.2f}" for name, it in spent.items())
        print(f"{label:12} wall {(ended - began) / gigabytes:5.2f}  processor {sum(spent.values()):5.2f}: {parts}", flush=True)

    def report_save(label: str, host: str) -> None:
        saves = of_all_ranks("saved")
        report(label, min(it["time"] - it["seconds"] for it in saves), saves[-1]["time"], host)

    for generation in range(1, options.generations + 1):
        report_save(f"generation {generation}", "host")
    pool.agent("spare", 3, options.ranks)
    time.sleep(options.spare_seconds)
    kill(pool.processes["host"])
    pool.rank_pids, ranks_before = [], 0
    began = next(it for it in events if it["event"] == "replaced")["time"]
    report("restore", began, of_all_ranks("restored")[-1]["time"], "spare")
    report_save("next save", "spare")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dist", type=lambda it: Path(it).resolve(), default=os.environ.get("HOLDFAST_DIST", "dist"))
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--rank-mb", type=int, default=1000)
    parser.add_argument("--cores-each", type=int, default=1)
    parser.add_argument("--generations", type=int, default=3)
    parser.add_argument("--every", default="10s", help="the interval of checkpoints")
    parser.add_argument("--spare-seconds", type=float, default=7, help="how long before the loss the spare joins")
    parser.add_argument("--run-options", default="", help="for holdfast run")
    parser.add_argument("--port", type=int, default=26000, help="the first of 40")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(options, Path(folder))
        try:
            launch(pool)
            measure(pool)
        finally:
            for process in reversed(pool.processes.values()):
                kill(process)


if __name__ == "__main__":
    main()
