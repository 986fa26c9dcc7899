#!/usr/bin/env -S python3 -B
"""Records cruncher.c while machines lose power, stand still or are cut off, and checks the record. It needs root and loop devices.

The pool is that of gossip.py. Run it from the root of a checkout. KEEP=1 keeps the logs.
"""

import argparse
import copy
import ctypes
import json
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import reduce
from itertools import chain
from operator import xor

import gossip
from gossip import GOES_ON_WITHIN, HERE, MACHINES, RANKS, CannotRun, poll, powercut, read, say, sh

FAULTS = ["power_cut", "twice", "two_neighbours", "with_a_holder", "whole_copyset", "blackout", "lose_the_launcher", "drain", "pause", "unplug", "stuck_loop"]
WAYS, GIVEN_UP_WITHIN = 8, 30
BEFORE, AFTER, SENT, GOT, SUM, COMPUTATIONS, WRONG = range(2, 9)
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ALL_CHILDREN = 17, 0x4206, 0x4207, 0x40000000
Lines = list[list[int]]


def parse(text: bytes) -> Lines:
    return [[int(word, 16) for word in line.split()] for line in text.decode().splitlines()]


def wrong_output(records: list[Lines], stdout: Lines) -> Iterator[str]:
    for rank, lines in enumerate(records):
        if [line[1] for line in lines] != list(range(len(records[0]))) or [line[BEFORE] for line in lines] != [rank + 1] + [line[AFTER] for line in lines[:-1]]:
            yield f"P22: record.{rank} is not one history"
        if any(line[WRONG] or line[COMPUTATIONS] != WAYS * (line[1] + 1) for line in lines):
            yield f"P1: rank {rank} has computed wrongly"
        if [line[GOT] for line in lines] != [line[SENT] for line in records[rank - 1]]:
            yield f"P2: rank {rank} got other messages than were sent"
        if [line[SUM] for line in lines] != [reduce(xor, (line[AFTER] for line in step)) for step in zip(*records)]:
            yield f"P29: rank {rank} got a sum of other terms"
        if [line for line in stdout if line[0] == rank] != lines:
            yield f"P21: rank {rank} has printed other lines than it has recorded"


def wrong_events(events: list[dict]) -> Iterator[str]:
    """A parked rank changes its process as one that moves."""
    return gossip.wrong_events([event | {"event": "moved"} if event["event"] in ("deferred_replay", "unparked") else event for event in events])


def forgeries_noticed(records: list[Lines], events: list[dict]) -> Iterator[bool]:
    """Each field is forged in the record and in stdout alike. Then a line is doubled, one is lost, and events are added."""
    for field in range(1, WRONG + 1):
        forged = copy.deepcopy(records)
        forged[3][-1][field] ^= 1
        yield any(wrong_output(forged, list(chain(*forged))))
    stdout = list(chain(*records))
    yield from (any(wrong_output(records, lines)) for lines in (stdout + stdout[:1], stdout[1:]))
    for saved in [event for event in events if event["event"] == "saved"][-1:]:
        for promise, change in (("P3", {"checkpoint": 0}), ("P3", {"holders": ["m0"]}), ("P5", {"epoch": -1})):
            yield any(each.startswith(promise) for each in wrong_events([*events, saved | change]))


class Run(gossip.Run):
    def __init__(self, lab: powercut.Lab, options: argparse.Namespace) -> None:
        self.lab, self.options, self.draw, self.broken, self.done = lab, options, random.Random(options.seed), [], Counter()
        sh("mount", "-o", "remount,size=5G", lab.folder)
        self.stdout = lab.job_on(lab.disk("desk", owner=lab.desk)).path / "stdout"
        self.stdout.touch()
        lab.desk.disks[0].sync()
        lab.start_pool(MACHINES, slots=1, options=["--cores", 2, "--grace-period", f"{gossip.NOTICE}s"])
        for machine in lab.machines:
            self.shape(machine)
        program = lab.folder / "bin/cruncher"
        sh("mpicc.mpich", "-O2", "-mavx2", "-frounding-math", *["-fopenmp"] * options.threads, "-o", program, HERE / "cruncher.c", "-lm")
        self.launcher = lab.run("-n", RANKS, *options.flags.split(), program, options.passes, options.megabytes, options.exchanges, options.files, stdout=self.stdout)

    def power_cut(self, rank: int) -> None:
        self.draw.choice([self.cut, self.destroy])(self.home(rank))

    def twice(self, rank: int) -> None:
        """The second loss meets the restore or the replay."""
        count = len(self.lab.events("restored"))
        self.cut(self.home(rank))
        self.lab.wait_event("restored", count=count + 1)
        self.linger(2)
        self.cut(self.home(rank))

    def with_a_holder(self, rank: int) -> None:
        """Its sender moves first, so that a rank which loses its keeper needs a deferred replay."""
        self.drain(rank - 1)
        self.cut(*[machine for machine in self.copyset(rank) if machine.holder][: self.draw.choice([2, 3])])

    def drain(self, rank: int) -> None:
        self.give_notice([self.home(rank)])

    def outlast(self, machine: powercut.Computer, mend: Callable[[], object]) -> None:
        """The machine must be given up. It comes back when its rank is being replaced, or has been."""
        count, start = len(self.lab.events("lost", machine=machine.name)), time.time()
        if poll(lambda: len(self.lab.events("lost", machine=machine.name)) > count, GIVEN_UP_WITHIN, 0.1):
            say(f"    {machine.name} was given up after {time.time() - start:.1f} s")
        else:
            self.broken.append(f"P9: {machine.name} was not given up in {GIVEN_UP_WITHIN} s")
        self.linger(5)
        mend()

    def pause(self, rank: int) -> None:
        machine = self.home(rank)
        machine.signal(signal.SIGSTOP)
        self.outlast(machine, lambda: machine.signal(signal.SIGCONT))

    def unplug(self, rank: int) -> None:
        machine = self.home(rank)
        machine.unplug()
        self.outlast(machine, machine.plug)

    def stuck_loop(self, rank: int) -> None:
        """Only the agent's first thread stands still. Its other threads and its rank run on."""
        machine = self.home(rank)

        def trace(request: int) -> None:
            if ctypes.CDLL(None).ptrace(request, machine.agent.pid, None, None):
                raise CannotRun("the agent cannot be traced")

        trace(PTRACE_SEIZE)
        trace(PTRACE_INTERRUPT)
        os.waitpid(machine.agent.pid, ALL_CHILDREN)
        self.outlast(machine, lambda: trace(PTRACE_DETACH))

    def goes_on(self, seconds: float = GOES_ON_WITHIN) -> bool:
        """Mends all. Without a command, every rank must then be saved twice, or an unprotected job must make two rounds."""
        for machine in self.lab.machines:
            if not machine.holder:
                self.lab.boot(machine)
                self.shape(machine)
        known = len(self.lab.events("saved"))

        def has_gone_on() -> bool:
            saves = Counter(event["rank"] for event in self.lab.events("saved")[known:])
            if min(saves[rank] for rank in range(RANKS)) < 2:
                return False
            machines = self.lab.status().get("machines", [])
            return len(machines) == MACHINES and sum(each["coordinator"] for each in machines) == 5

        return poll(lambda: self.launcher.process.poll() is not None or has_gone_on(), seconds, 0.3) and self.launcher.process.poll() is None

    def harm(self) -> None:
        fault, faults, end = "the start", [], time.time() + self.options.seconds
        while self.goes_on():
            if time.time() > end:
                (self.lab.job / "stop").touch()
                self.launcher.wait(GOES_ON_WITHIN)
                break
            faults = faults or self.draw.sample(self.options.only, len(self.options.only))
            self.linger(2)
            say(fault := faults.pop())
            try:
                getattr(self, fault)(self.draw.choice([0, 3]))
                self.done[fault] += 1
            except CannotRun as problem:
                say("    did not land:", problem)
        if self.launcher.process.poll() != 0:
            self.broken.append(f"P9: after {fault}, code {self.launcher.process.poll()}: {self.launcher.last_words()} {self.lab.status()}")


def test(lab: powercut.Lab) -> tuple[bool, str]:
    say("seed", options.seed)
    run = Run(lab, options)
    run.harm()
    run.broken += wrong_events(lab.events())
    for path in lab.job.parent.glob("**/[rs]*"):  # For KEEP.
        (lab.folder / path.name).write_bytes(read(path))
    if run.launcher.process.poll() == 0:
        records, stdout = [parse(read(lab.job / f"record.{rank}")) for rank in range(RANKS)], read(run.stdout)
        run.broken += wrong_output(records, parse(stdout))
        parts = [f"part.{rank}.{serial}" for rank in range(RANKS) for serial in range(options.files * len(records[0]))]
        run.broken += [f"P22: {name} has {read(lab.job / name)!r}" for name in parts if read(lab.job / name) != name.encode()]
        run.done["files"] = len(parts)
        noticed = list(forgeries_noticed(records, lab.events()))
        say(f"{len(records[0])} rounds; {sum(noticed)} of {len(noticed)} forgeries were noticed")
        run.broken += ["the checker has missed a forgery"] * (not all(noticed))
    said = [line for path in lab.folder.glob("err*") for line in read(path).decode(errors="replace").splitlines()]
    resumed = [line for line in said if line.startswith("resumed amid") or " tick" in line]
    return not run.broken, "\n".join([json.dumps(run.done + Counter(event["event"] for event in lab.events()) + Counter(resumed)), *run.broken[:20]])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one")
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--seconds", type=int, default=180, help="for which faults come")
    parser.add_argument("--passes", type=int, default=1500, help="in each of a round's eight computations")
    parser.add_argument("--megabytes", type=int, default=8, help="of each rank's memory")
    parser.add_argument("--exchanges", type=int, default=3, help="in each round, each after a clock's reading")
    parser.add_argument("--files", type=int, default=0, help="that each rank makes in each round")
    parser.add_argument("--threads", action="store_true")
    parser.add_argument("--mbit", type=int, default=400, help="what each machine can send")
    parser.add_argument("--flags", default="--checkpoint-every 1s", help="the options for `holdfast run`")
    options = parser.parse_args()
    powercut.main(test)
