#!/usr/bin/env -S python3 -B
"""Records gossip.c through notices, bursts, stops and real power cuts, and checks the record. It needs root and loop devices.

Every disk, the launcher's too, loses what was not synced. Run it from the root of a checkout. KEEP=1 keeps the logs.
"""

import argparse
import json
import os
import random
import shutil
import signal
import struct
import sys
import time
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "bugs/power"))
import powercut
from powercut import CannotRun, poll, read, sh, wait_for

RUNS, RUN, FAR, BRIEF, OFFSETS = 40, 17, 30011, 200, (1, -1, 2, -2)
MACHINES, RANKS, NOTICE, GOES_ON_WITHIN = 9, 6, 30, 120
FAULTS = ["two_neighbours", "copyset", "blackout", "launcher", "all_but_one_copy", "notice", "staggered_notices", "notice_to_spares"]
FAULTS += ["notice_amid_recovery", "burst", "last_output"]
START = time.time()


def say(*words):
    print(f"[{time.time() - START:6.1f}]", *words, flush=True)


def wrong_output(folder, stdout, has_restarted):
    """What is wrong with the files and stdout of a job that has ended with 0."""
    texts = [read(folder / f"record.{rank}").decode().splitlines() for rank in range(RANKS)]
    records = [[[int(word, 16) for word in line.split()] for line in text] for text in texts]
    for rank, lines in enumerate(records):
        if [line[1] for line in lines] != list(range(len(records[0]))) or [line[2] for line in lines] != [rank + 1] + [line[3] for line in lines[:-1]]:
            yield f"P22: record.{rank} is not one history"
        for promise, what, count in zip(("P2", "P1", "P66"), ("messages", "words of memory", "words read"), lines[-1][4:7]):
            if count:
                yield f"{promise}: rank {rank} found {count} wrong {what}"
        for peer, offset in enumerate(OFFSETS):
            if [line[7 + 2 * peer] for line in lines] != [line[8 + 2 * (peer ^ 1)] for line in records[(rank + offset) % RANKS]]:
                yield f"P2: rank {(rank + offset) % RANKS} got other messages than rank {rank} sent"
        printed = [line for line in stdout if line.startswith(f"{rank} ")]
        if set(texts[rank]) - set(printed) if has_restarted else printed != texts[rank]:
            yield f"P21: rank {rank} has printed {len(printed)} lines, which are not the {len(lines)} of its record"

    def rows(step):
        return [struct.pack(f"{RUN * RANKS}Q", *((line[3] + run * RUN + at) % 2**64 for line in step for at in range(RUN))) for run in range(RUNS)]

    steps = list(zip(*records))
    if read(folder / "series") != b"".join(row for step in steps for row in rows(step)):
        yield "P33: `series` has other words than were written"
    if read(folder / "field") != bytes(8 * (FAR - RUN * RANKS)).join(rows(steps[-1])):
        yield "P33: `field` has other words than were last written"


def wrong_events(events):
    """A launcher that was away has missed events, so the ranks' machines are unknown after each `accepted`."""
    job, home, lost, saved, epoch = None, {}, set(), Counter(), Counter()
    for event in events:
        kind, rank = event["event"], event.get("rank")
        if kind == "accepted":
            home = {}
            if event["job"] != job:
                job, saved, epoch = event["job"], Counter(), Counter()
        if "epoch" in event and kind not in ("fenced", "caught_up"):
            if event["epoch"] < epoch[rank] and kind != "replaced":
                yield f"P5: {event} comes after epoch {epoch[rank]}"
            epoch[rank] = max(epoch[rank], event["epoch"])
        if kind == "lost":
            lost |= {rank for rank in home if home[rank] == event["machine"]}
        if kind in ("saved", "restored") and event["checkpoint"] < saved[rank]:
            yield f"P3: {event} comes after checkpoint {saved[rank]} was saved"
        if kind == "saved":
            saved[rank] = event["checkpoint"]
            if len(set(event["holders"]) - {home.get(rank)}) < 2:
                yield f"P3: {event} while on {home.get(rank)}"
        if kind == "restored" and rank in home and rank not in lost:
            yield f"P4: {event}, but {home[rank]} was not lost"
        if kind in ("started", "restored", "moved"):
            home[rank] = event["machine"]
            lost.discard(rank)


class Run:
    def __init__(self, lab, options):
        self.lab, self.options, self.draw = lab, options, random.Random(options.seed)
        self.broken, self.done, self.restarts = [], Counter(), 0
        sh("mount", "-o", "remount,size=8G", lab.folder)
        self.stdout = lab.job_on(lab.disk("desk", owner=lab.desk)).path / "stdout"
        self.stdout.touch()
        lab.desk.disks[0].sync()
        self.archive = lab.folder / "archive"
        lab.start_pool(MACHINES, slots=1, options=["--cores", 2, "--grace-period", f"{NOTICE}s"])
        for machine in lab.machines:
            self.shape(machine)
        self.program = lab.compile(str(HERE / "gossip.c"), "mpicc.mpich")
        flags = ["--checkpoint-every", "3s", "--archive", self.archive, "--archive-every", "15s"]
        flags += ["--auto-restart"] * ("burst" in options.only) + options.flags.split()
        self.launcher = lab.run("-n", RANKS, *flags, self.program, options.mode, stdout=self.stdout)

    def shape(self, machine):
        """On a slow link transfers compete, and images are packed."""
        sh("nsenter", "-t", machine.holder.pid, "-n", *f"tc qdisc add dev eth0 root tbf rate {self.options.mbit}mbit burst 128k latency 30ms".split())

    def number(self):
        return self.lab.events("accepted")[-1]["job"]

    def named(self, name):
        return self.lab.machines[int(name[1:].split("-")[0])]

    def home(self, rank):
        return self.named([event for event in self.lab.events(rank=rank % RANKS) if "pid" in event][-1]["machine"])

    def copyset(self, rank):
        return list(dict.fromkeys([self.home(rank), *map(self.named, self.lab.events("saved", rank=rank)[-1]["holders"])]))

    def sparing_the_majority(self, choices):
        seats = {self.named(each["name"]) for each in self.lab.status()["machines"] if each["coordinator"]}
        choices = [machines for machines in choices if len(seats & set(machines)) <= 2]
        if not choices:
            raise CannotRun("every choice would take most seats")
        return self.draw.choice(choices)

    def linger(self, longest):
        time.sleep(self.draw.uniform(0, longest))

    def cut(self, *machines):
        say("    cut:", *(machine.name for machine in machines))
        self.lab.cut(*machines, in_mid_write=self.draw.random() < 0.5)

    def destroy(self, *machines):
        self.cut(*machines)
        for machine in machines:
            shutil.rmtree(machine.data)
            machine.name = f"m{self.lab.machines.index(machine)}-{self.draw.randrange(10**4)}"

    def give_notice(self, machines, gap=0):
        """Each is destroyed as its agent ends, or at its deadline."""
        say("    notice:", *(machine.name for machine in machines))
        deadlines = {}
        for machine in machines:
            machine.agent.send_signal(signal.SIGTERM)
            deadlines[machine] = time.time() + NOTICE
            self.linger(gap)
        while deadlines:
            for machine in [machine for machine in deadlines if machine.agent.poll() is not None or time.time() > deadlines[machine]]:
                self.done["notices that ran out"] += machine.agent.poll() is None
                del deadlines[machine]
                self.destroy(machine)
            time.sleep(0.05)

    def lose_and_await_the_restore(self, rank):
        count = len(self.lab.events("lost"))
        self.destroy(self.home(rank))
        self.lab.wait_event("lost", count=count + 1)
        self.linger(0.7)

    def two_neighbours(self, rank):
        self.draw.choice([self.cut, self.destroy])(*{self.home(rank), self.home(rank + 1)})

    def whole_copyset(self, rank):
        self.cut(*self.copyset(rank))

    def blackout(self, _):
        self.cut(*self.lab.machines)

    def lose_the_launcher(self, rank):
        self.cut(self.lab.desk, self.home(rank))
        self.lab.boot(self.lab.desk)
        self.launcher = self.lab.launch("attach", self.number(), stdout=self.stdout)

    def all_but_one_copy(self, _):
        sets = [self.copyset(rank) for rank in range(RANKS)]
        self.destroy(*self.sparing_the_majority([[each for each in machines if each is not spared] for machines in sets for spared in machines[1:]]))

    def notice(self, rank):
        self.give_notice(self.copyset(rank))

    def staggered_notices(self, rank):
        self.give_notice(self.draw.sample(self.copyset(rank), 3), gap=2)

    def notice_to_spares(self, rank):
        """The restore is under way on a machine that must leave."""
        spares = [machine for machine in self.lab.machines if machine not in map(self.home, range(RANKS))]
        self.lose_and_await_the_restore(rank)
        self.give_notice(spares[:3])

    def notice_amid_recovery(self, rank):
        holders = self.copyset(rank)[1:]
        self.lose_and_await_the_restore(rank)
        placed = [self.named(each["name"]) for each in self.lab.status()["machines"] if each["ranks"]]
        self.give_notice(list(dict.fromkeys(holders + [machine for machine in placed if machine not in map(self.home, range(RANKS))])))

    def burst(self, _):
        self.destroy(*self.sparing_the_majority([self.copyset(rank) for rank in range(RANKS)]))
        self.restarts += 1

    def last_output(self, _):
        """A loss ends a second job that has no launcher. What its other ranks have printed must outlive a blackout and two more losses."""
        lab, events = self.lab, self.lab.folder / f"brief{self.lab.launches}"
        words = ["run", "--pool", lab.pool, "--events", events, "-O", "--protect", "none", "-n", RANKS, self.program, "brief"]
        launcher = powercut.Launcher(lab, lab.desk, words)
        wait_for("the first lines", lambda: launcher.stdout().count(b"\n") == RANKS and read(events).count(b'"started"') == RANKS)
        launcher.process.kill()
        told = [json.loads(line) for line in read(events).splitlines()]
        number, started = next(each["job"] for each in told if "job" in each), [each for each in told if each["event"] == "started"]
        for each in started:
            os.kill(each["pid"], signal.SIGUSR1)
        wait_for("the other lines", lambda: all(read(f"/proc/{each['pid']}/comm") == b"printed\n" for each in started))
        time.sleep(2)
        first, *others = self.draw.sample(sorted({each["machine"] for each in started}), 3)
        self.destroy(self.named(first))
        self.goes_on()
        self.blackout(None)
        self.goes_on()
        self.destroy(*map(self.named, others))
        self.goes_on()
        attached = powercut.Launcher(lab, lab.desk, ["attach", "--pool", lab.pool, number], stdout=launcher.out)
        if attached.wait(GOES_ON_WITHIN) in (0, None) or first not in attached.stderr():
            self.broken.append(f"P136: `attach` gave {attached.process.poll()} after the loss of {first}: {attached.stderr()}")
        for each in started:
            rounds = [int(line.split()[1], 16) for line in launcher.stdout().decode().splitlines() if line.startswith(f"{each['rank']} ")]
            if rounds != list(range(len(rounds) if each["machine"] == first else BRIEF)):
                self.broken.append(f"P136: rank {each['rank']} of {each['machine']} has {len(rounds)} lines of {BRIEF}: {attached.stderr()}")

    def goes_on(self, seconds=GOES_ON_WITHIN):
        """Mends all. Every rank must then print, and be saved twice, without a command."""
        for machine in self.lab.machines:
            if not machine.holder:
                self.lab.boot(machine)
                self.shape(machine)
        lines, known = read(self.stdout).count(b"\n"), len(self.lab.events("saved"))

        def has_gone_on():
            saves = Counter(event["rank"] for event in self.lab.events("saved")[known:])
            if min(saves[rank] for rank in range(RANKS)) < 2 or read(self.stdout).count(b"\n") < lines + 2 * RANKS:
                return False
            machines = self.lab.status().get("machines", [])
            return len(machines) == MACHINES and sum(each["coordinator"] for each in machines) == 5

        return poll(lambda: self.launcher.process.poll() is not None or has_gone_on(), seconds, 0.3) and self.launcher.process.poll() is None

    def harm(self):
        methods = {"copyset": self.whole_copyset, "launcher": self.lose_the_launcher}
        faults = [fault for _ in range(self.options.times) for fault in self.draw.sample(self.options.only, len(self.options.only))]
        for fault in ["the start", *faults]:
            say(fault)
            try:
                if fault in FAULTS:
                    self.linger(3)
                    (methods.get(fault) or getattr(self, fault))(self.draw.randrange(RANKS))
                    self.done[fault] += 1
                    self.linger(4)
            except CannotRun as problem:
                say("    did not land:", problem)
            if not self.goes_on(GOES_ON_WITHIN + 60 * (fault == "burst")):
                self.broken.append(f"P9: after {fault}, code {self.launcher.process.poll()}: {self.launcher.last_words()} {self.lab.status()}")
                return
            if (jobs := len({event["job"] for event in self.lab.events("accepted")})) != self.restarts + 1:
                self.broken.append(f"P11: after {fault} there have been {jobs - 1} restarts, for {self.restarts} stops and bursts")
                self.restarts = jobs - 1
            if self.broken:
                say("    broken so far:", self.broken)
        (self.lab.job / "stop").touch()
        if self.launcher.wait(GOES_ON_WITHIN) != 0:
            self.broken.append(f"P7: code {self.launcher.process.poll()}: {self.launcher.last_words()}")
            return
        stdout = read(self.stdout).decode().splitlines()
        self.done["lines"] = len(stdout)
        self.broken += wrong_output(self.lab.job, stdout, self.restarts and self.options.mode == "timed")


def test(lab):
    say("seed", options.seed)
    run = Run(lab, options)
    run.harm()
    run.broken += wrong_events(lab.events())
    seen = Counter(event["event"] for event in lab.events()) + Counter(f"saved at {len(event['holders'])}" for event in lab.events("saved"))
    return not run.broken, "\n".join([json.dumps(run.done + seen), *run.broken[:20]])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one")
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--times", type=int, default=1, help="how often each fault comes")
    parser.add_argument("--mode", choices=["timed", "fixed"], default="timed", help="with `fixed` no outcome reaches the messages")
    parser.add_argument("--mbit", type=int, default=100, help="what each machine can send")
    parser.add_argument("--flags", default="", help="more options for `holdfast run`")
    options = parser.parse_args()
    powercut.main(test)
