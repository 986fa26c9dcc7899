#!/usr/bin/env -S python3 -B
"""Records diffuser.c through faults amid deferred replays, large restores and moves, and checks the record. It needs root and loop devices.

The pool is that of gossip.py. Run it from the root of a checkout. KEEP=1 keeps the logs.
"""

import argparse
import functools
import json
import random
import shlex
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import cruncher
import diffusion
import gossip
from gossip import GOES_ON_WITHIN, HERE, MACHINES, CannotRun, poll, powercut, read, say, sh

USUAL = "power_cut twice two_neighbours whole_copyset blackout lose_the_launcher drain pause unplug"
# For each kind of run: its options, and its faults.
KINDS = {
    "deferred": ("--ranks 10 --slots 2 --megabytes 4 --flags '--checkpoint-in-memory --checkpoint-every 45s'", "lose_a_keeper storm"),
    "large": ("--ranks 4 --slots 1 --megabytes 64 --flags '--checkpoint-every 8s'", "amid_a_restore amid_a_drain storm"),
    "batches": ("--ranks 20 --slots 4 --cores 1 --megabytes 10 --mbit 120 --flags '--checkpoint-every 30s'", "amid_a_batch drain_beside_guests storm"),
    "ticks": ("--exchanges 200 --flags '--checkpoint-every 4s --sync-determinants'", USUAL),
    "timers": ("--exchanges 30 --seconds 70 --flags '--checkpoint-every 4s --sync-determinants'", "calm"),
    "slow": ("--agents=--leave-if-slow", "slow_link power_cut"),
    "namesakes": ("--namesakes", "power_cut two_neighbours pause drain_by_name"),
    "commands": ("", "terminate"),
}
HARMS = ["cut_it", "cut_a_holder", "cut_a_neighbour", "pause_it", "notice_to_it", "break_its_connections", "cut_the_launcher", "cut_all", "spare_it"]


class Run(cruncher.Run):
    def __init__(self, lab: powercut.Lab, options: argparse.Namespace) -> None:
        self.lab, self.options, self.draw, self.broken, self.done = lab, options, random.Random(options.seed), [], Counter()
        self.harms: list[str] = []
        self.seen_at: dict[int, tuple[float, str]] = {}
        sh("mount", "-o", "remount,size=8G", lab.folder)
        lab.disk = functools.partial(lab.disk, size="2G", options="discard")
        self.stdout = lab.job_on(lab.disk("desk", owner=lab.desk)).path / "stdout"
        self.stdout.touch()
        lab.desk.disks[0].sync()
        if options.namesakes:
            self.give_all_one_name()
        lab.start_pool(MACHINES, slots=options.slots, options=["--cores", options.cores, "--grace-period", f"{gossip.NOTICE}s", *options.agents.split()])
        for machine in lab.machines:
            self.shape(machine)
        self.program = lab.compile(str(HERE / "diffuser.c"), "mpicc.mpich")
        self.launcher = lab.run("-n", options.ranks, *options.flags.split(), self.program, options.megabytes, options.exchanges, options.seed, stdout=self.stdout)

    def give_all_one_name(self) -> None:
        start_agent = self.lab.start_agent

        def start_as_twin(machine: powercut.Computer) -> None:
            machine.name = "twin"
            start_agent(machine)
            machine.name = f"twin@{machine.address}"

        self.lab.start_agent = start_as_twin

    def named(self, name: str) -> powercut.Computer:
        return self.lab.machine(name) if self.options.namesakes else super().named(name)

    def home(self, rank: int) -> powercut.Computer:
        """By the events, or by a later `status`, since a launcher that was away has missed some."""
        told = [(event["time"], event["machine"]) for event in self.lab.events(rank=rank % self.options.ranks) if "pid" in event]
        return self.named(max(told[-1], self.seen_at.get(rank % self.options.ranks, (0, "")))[1])

    def mend(self) -> None:
        for machine in self.lab.machines:
            if not machine.holder:
                sh("fstrim", machine.disks[0].path)  # The disks are in memory, and a cut leaves freed blocks there.
                self.lab.boot(machine)
                self.shape(machine)

    def since(self, moment: float, *kinds: str) -> list[dict]:
        return [event for event in self.lab.events() if event["time"] > moment and event["event"] in kinds]

    def first_since(self, moment: float, *kinds: str, seconds: float = 30) -> dict:
        return powercut.wait_for(" or ".join(kinds), lambda: self.since(moment, *kinds), seconds)[0]

    def strike(self, rank: int, machine: powercut.Computer, when: str) -> None:
        """Each harm comes in its turn. None destroys a disk that is needed."""
        self.harms = self.harms or self.draw.sample(self.options.harms, len(self.options.harms))
        harm = self.harms.pop()
        say(f"    {harm}: rank {rank} on {machine.name}, {when}")
        if not machine.holder:
            raise CannotRun("that machine is off")
        if harm.startswith("cut_a_"):
            choices = self.copyset(rank)[1:] if harm == "cut_a_holder" else [self.home(rank + offset) for offset in diffusion.OFFSETS]
            self.cut(self.draw.choice([each for each in choices if each.holder] or [machine]))
        elif harm == "cut_it":
            self.cut(machine)
        elif harm == "cut_all":
            self.cut(*[each for each in self.lab.machines if each.holder])
        elif harm == "pause_it":
            machine.signal(signal.SIGSTOP)
            self.linger(6)
            machine.signal(signal.SIGCONT)
        elif harm == "notice_to_it":
            self.mend()
            machine.agent.terminate()
            poll(lambda: machine.agent.poll() is not None, gossip.NOTICE)
            self.cut(machine)
        elif harm == "break_its_connections":
            self.done["connections broken"] += sh("nsenter", "-t", machine.holder.pid, "-n", "ss", "-HKtn", "not", "dst", "127.0.0.1").count("ESTAB")
        elif harm == "cut_the_launcher":
            self.cut(self.lab.desk)
            self.lab.boot(self.lab.desk)
            self.launcher = self.lab.launch("attach", self.number(), stdout=self.stdout)
        self.done[f"{harm} {when}"] += harm != "spare_it"

    def lose_a_keeper(self, rank: int) -> None:
        """A sender is restored from memory. Then a receiver loses its keeper, which is one of its holders."""
        moment = self.first_since(time.time(), "checkpointed_in_memory", seconds=60)["time"]
        self.cut(self.home(rank))
        self.first_since(moment, "caught_up", seconds=GOES_ON_WITHIN)
        self.mend()
        self.linger(2)
        receiver = self.draw.choice([other % self.options.ranks for other in range(rank - 2, rank + 3) if self.home(other) is not self.home(rank)])
        self.cut(*[machine for machine in self.copyset(receiver) if machine is not self.home(rank)])
        self.mend()
        event = self.first_since(moment, "deferred_replay", seconds=20)
        self.linger(0.5)
        is_parked = not any(each["rank"] == event["rank"] for each in self.since(event["time"], "unparked"))
        self.strike(event["rank"], self.named(event["machine"]), "amid a deferred replay" if is_parked else "after a deferred replay")

    def storm(self, _: int) -> None:
        """Power cuts come faster than ranks recover. Every disk comes back."""
        for _ in range(6):
            self.cut(*{self.home(self.draw.randrange(self.options.ranks)), self.draw.choice(self.lab.machines)})
            self.done["strokes of a storm"] += 1
            self.linger(2)
            self.mend()
            self.linger(5)

    def strike_amid_a_transfer(self, rank: int, moment: float, kind: str, *givers: powercut.Computer) -> None:
        """The taker is the first machine without ranks to receive an eighth of an image."""
        spares = {each for each in self.lab.machines if each.holder} - set(map(self.home, range(self.options.ranks)))
        bytes_of = lambda machine: int(read(f"/proc/{machine.holder.pid}/net/dev").split(b"eth0:")[1].split()[0])
        goals = {machine: bytes_of(machine) + (self.options.megabytes << 17) for machine in spares}
        takers = powercut.wait_for("a transfer", lambda: [machine for machine in spares if bytes_of(machine) > goals[machine]], 30)
        placed = [self.named(each["name"]) for each in self.lab.status().get("machines", []) if each["ranks"]]
        self.linger(self.options.megabytes * 4 / self.options.mbit)
        target = self.draw.choice([next((each for each in placed if each in spares), takers[0]), *givers])
        self.strike(rank, target, f"{'after' if self.since(moment, kind) else 'before'} `{kind}`")

    def amid_a_restore(self, rank: int) -> None:
        moment, count = time.time(), len(self.lab.events("lost"))
        self.cut(self.home(rank))
        self.lab.wait_event("lost", count=count + 1)
        self.strike_amid_a_transfer(rank, moment, "restored")

    def amid_a_drain(self, rank: int) -> None:
        moment, machine = time.time(), self.home(rank)
        (agent := machine.agent).terminate()
        self.strike_amid_a_transfer(rank, moment, "moved", machine)
        self.mend()
        if not poll(lambda: agent.poll() is not None, 5 * gossip.NOTICE):
            self.broken.append(f"P15: {machine.name} has not left")

    def make_guests(self, rank: int) -> float:
        moment = time.time()
        self.cut(self.home(rank))
        self.first_since(moment, "caught_up", seconds=GOES_ON_WITHIN)
        self.mend()
        return time.time()

    def amid_a_batch(self, rank: int) -> None:
        moment = self.make_guests(rank)
        event = self.first_since(moment, "moved", seconds=60)
        say(f"    the first move came {event['time'] - moment:.1f} s after a replay")
        self.strike(event["rank"], self.named(event["machine"]), "at a batch's first move")

    def drain_beside_guests(self, rank: int) -> None:
        """The guests' moves may be put off, and those of the drain may not."""
        moment = self.make_guests(rank)
        machine = self.home(rank)
        ranks = {each for each in range(self.options.ranks) if self.home(each) is machine}
        machine.agent.terminate()
        if not poll(lambda: ranks <= {event["rank"] for event in self.since(moment, "moved")}, gossip.NOTICE, 0.1):
            self.broken.append(f"P143: not all of the ranks {ranks} have left {machine.name} within its notice")
        say(f"    {len(ranks)} ranks left in {time.time() - moment:.1f} s")
        poll(lambda: machine.agent.poll() is not None, gossip.NOTICE)
        self.cut(machine)

    def drain_by_name(self, rank: int) -> None:
        machine, moment = self.home(rank), time.time()
        reply = self.lab.ask("drain", name := machine.name)
        self.destroy(machine)
        poll(lambda: self.since(moment, "moved", "restored"), 30)
        if reply.returncode or self.since(moment, "restored") or [event["machine"] for event in self.since(moment, "left")] != [name]:
            self.broken.append(f"P147: `drain {name}` gave {reply.returncode}: {reply.stderr}")

    def slow_link(self, rank: int) -> None:
        time.sleep(15)
        machine, moment = self.home(rank), time.time()
        sh("nsenter", "-t", machine.holder.pid, "-n", *shlex.split("tc qdisc change dev eth0 root tbf rate 2mbit burst 16k latency 120ms"))
        if poll(lambda: self.since(moment, "lost"), 8):
            self.cut(machine)
            raise CannotRun("the link was taken for dead")
        has_left = poll(lambda: machine.agent.poll() is not None, 90, 0.1)
        say(f"    {machine.name} {'left' if has_left else 'was still there'} after {time.time() - moment:.1f} s")
        gone = [each.name for each in self.lab.machines if each.agent.poll() is not None]
        if gone != [machine.name]:
            self.broken.append(f"P144: the link of {machine.name} was slow, and {gone} left")
        self.cut(machine)

    def calm(self, _: int) -> None:
        time.sleep(self.options.seconds)

    def terminate(self, rank: int) -> None:
        """A second job's `mpiexec` gets SIGTERM as a machine is lost. Its restart must keep all that it had published."""
        lab, folder = self.lab, self.lab.job / f"terminated{self.lab.launches}"
        archive, out = lab.folder / folder.name, lab.folder / f"{folder.name}.out"
        folder.mkdir()
        variables = {"HOLDFAST_POOL": lab.pool, "HOLDFAST_RUN_OPTIONS": f"--archive {archive} --checkpoint-every 2s"}
        with open(out, "ab") as stdout, open(lab.folder / f"err-{folder.name}", "ab") as stderr:
            mpiexec = lab.desk.spawn([Path(lab.holdfast).with_name("mpiexec"), "-n", 8, self.program, 1, 1, 5], env=variables, cwd=folder, stdout=stdout, stderr=stderr)
        powercut.wait_for("its output", lambda: read(out).count(b"\n") > 400)
        self.cut(self.home(rank))
        self.linger(3)
        published = read(folder / "record.0")
        mpiexec.terminate()
        poll(lambda: mpiexec.poll() is not None, 40)
        if mpiexec.poll() != 85 or sum(job["exit_code"] is None for job in lab.status()["jobs"]) != 1:
            self.broken.append(f"P146: `mpiexec` gave {mpiexec.poll()}: {lab.status()['jobs']}")
            return
        lines = read(out).count(b"\n")
        restarted = powercut.Launcher(lab, lab.desk, ["restart", "--pool", lab.pool, archive], stdout=out)
        poll(lambda: read(out).count(b"\n") > lines + 400, 60)
        (folder / "stop").touch()
        if restarted.wait(GOES_ON_WITHIN) != 0 or not read(folder / "record.0").startswith(published):
            self.broken.append(f"P146: the restart gave {restarted.process.poll()}, or has lost work: {restarted.last_words()}")
        # A restart may print other lines for what came after its set, so only the files count.
        self.broken += diffusion.wrong_output(folder, 8, 5, read(folder / "diary"))

    def goes_on(self, seconds: float = GOES_ON_WITHIN) -> bool:
        """Mends all. Without a command, all ranks must then print, and have a new checkpoint."""
        moment, lines, ranks = time.time(), read(self.stdout).count(b"\n"), self.options.ranks

        def has_gone_on() -> bool:
            for machine in self.lab.machines:
                if machine.holder and machine.agent.poll() is not None:
                    self.broken += [f"P9: the agent of {machine.name} has ended with {machine.agent.poll()}"] * (machine.agent.poll() != 0)
                    self.cut(machine)
            self.mend()
            is_kept = len({event["rank"] for event in self.since(moment, "saved")}) == ranks or self.since(moment, "checkpointed_in_memory")
            if not is_kept or read(self.stdout).count(b"\n") < lines + 20 * ranks or len({event["rank"] for event in self.lab.events("saved")}) < ranks:
                return False
            asked, machines = time.time(), self.lab.status().get("machines", [])
            self.seen_at = {} if self.options.namesakes else {rank: (asked, each["name"]) for each in machines for rank in each["ranks"]}
            return len(machines) == MACHINES and sum(each["coordinator"] for each in machines) == 5

        return poll(lambda: self.launcher.process.poll() is not None or has_gone_on(), seconds, 0.3) and self.launcher.process.poll() is None


def wrong_clocks(run: Run, records: list[cruncher.Lines], said: list[str]) -> list[str]:
    ticks = sorted({line[diffusion.TICK] for lines in records for line in lines if line[diffusion.TICK] >= 10**7})
    timers = [tuple(map(float, line.split()[2:])) for line in said if line.startswith("timer ")] * (run.options.only == ["calm"])
    seconds = run.lab.events("finished")[-1]["time"] - run.lab.events("accepted")[0]["time"]
    say(f"{seconds:.0f} s; ticks in ns: {ticks}; timers, and the kernel's: {timers}")
    broken = [f"P141: clocks ticked by {ticks} ns in silence"] * (bool(ticks) and not any(" tick" in line for line in said))
    return broken + [f"P141: a timer has {timed} s for {real} s" for timed, real in timers if abs(timed - real) > 0.02 * seconds]


def test(lab: powercut.Lab) -> tuple[bool, str]:
    say(options.kind, "seed", options.seed)
    run = Run(lab, options)
    run.harm()
    run.broken += cruncher.wrong_events(lab.events())
    for path in [run.stdout, *lab.job.glob("record.*")]:  # For KEEP.
        (lab.folder / path.name).write_bytes(read(path))
    if run.launcher.process.poll() == 0:
        records = diffusion.records_in(lab.job, options.ranks)
        run.broken += diffusion.wrong_output(lab.job, options.ranks, options.seed, read(run.stdout))
        run.broken += wrong_clocks(run, records, [line for path in lab.folder.glob("err*") for line in read(path).decode(errors="replace").splitlines()])
        noticed = list(diffusion.forgeries_noticed(records, options.seed))
        say(f"{len(records[0])} rounds; {sum(noticed)} of {len(noticed)} forgeries were noticed")
        run.broken += ["the checker has missed a forgery"] * (not all(noticed))
    return not run.broken, "\n".join([json.dumps(run.done + Counter(event["event"] for event in lab.events())), *run.broken[:20]])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS, help="sets the defaults of the options below")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one")
    parser.add_argument("--only", nargs="+", choices=" ".join(faults for _, faults in KINDS.values()).split(), metavar="FAULT", help="of any kind")
    parser.add_argument("--harms", nargs="+", choices=HARMS, default=HARMS, help="which come amid a deferred replay, a restore or a move")
    parser.add_argument("--seconds", type=int, default=180, help="for which faults come")
    for name, default in {"ranks": 6, "slots": 1, "cores": 2, "megabytes": 2, "exchanges": 1, "mbit": 400}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--namesakes", action="store_true", help="give all machines one name")
    parser.add_argument("--agents", default="", help="more options for `holdfast agent`")
    parser.add_argument("--flags", default="--checkpoint-every 3s", help="the options for `holdfast run`")
    defaults, faults = KINDS[parser.parse_args().kind]
    options = parser.parse_args([*shlex.split(defaults), *sys.argv[1:]])
    options.only = options.only or faults.split()
    powercut.main(test)
