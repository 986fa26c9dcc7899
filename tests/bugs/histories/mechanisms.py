#!/usr/bin/env python3
"""As history.py, but each trial has the pool, the job and the faults that one mechanism needs. With no names it runs them all.

A trial whose mechanism never came into play has not run, and gives code 2.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

sys.dont_write_bytecode = True
import checker
import harness
import history
from harness import Job, NotLanded, Pool, say, sh, until


class Aimed(history.Faults):
    def count(self, what):
        self.job.note("count", what=what, number=1)

    def without_a_majority(self, choose):
        """Three machines that `choose` gives for some rank, and that the coordinators can spare at once."""
        until(lambda: len(self.pool.seats()) == 5, 30, 0.3)
        seats = set(self.pool.seats())
        for rank in self.draw.sample(range(self.job.ranks), self.job.ranks):
            if len(seats.intersection(machines := choose(rank))) < 3:
                say("    of", machines)
                return machines
        raise NotLanded("each choice has most of the seats")

    def destroy(self, *machines):
        self.pool.power_off(*machines)
        self.linger(3)
        for machine in machines:
            machine.start("new")

    def strike(self, rank):
        """One of the second faults that may meet a rank."""
        machine, *holders = self.job.copyset(rank)
        way = self.draw.choice(["process", "machine", "holders", "copyset", "neighbour", "drain"])
        say(f"    then rank {rank}'s {way}")
        if way in ("process", "neighbour"):
            self.kill_together([rank + (way == "neighbour")])
        elif way == "drain":
            machine.agent.terminate()
            until(lambda: not machine.is_on, 60)
        else:
            chosen = {"machine": [machine], "holders": holders, "copyset": [machine, *holders]}[way]
            self.restart([each for each in chosen if each.is_on])

    def harm_a_rank_that_stays(self):
        """It has caught up, on a machine that has more ranks than slots, and has not gone home although there is room."""
        (machine,), moment = self.pick(), time.time()
        self.pool.power_off(machine)
        machine.start("new")
        self.job.next(moment, "caught_up", seconds=60)
        time.sleep(1 + self.draw.random())
        homes = [self.job.home(rank) for rank in range(self.job.ranks)]
        guests = [event["rank"] for event in self.job.since(moment, "caught_up") if homes.count(homes[event["rank"]]) > 2]
        if not guests:
            raise NotLanded("no rank stayed")
        self.count("ranks that stayed")
        self.strike(self.draw.choice(guests))

    def harm_the_spare(self):
        """A machine without ranks has kept memory ready, and is harmed as a restore takes that."""
        self.linger(3)
        spares = self.others(*(self.job.home(rank) for rank in range(self.job.ranks)))
        (machine,), moment = self.pick(), time.time()
        self.pool.power_off(machine)
        event = self.job.next(moment, "restored")
        if self.pool.named(event["machine"]) in spares:
            self.count("restores on a spare")
        self.strike(event["rank"])

    def harm_a_move(self):
        (machine,), moment = self.pick(), time.time()
        rank = self.draw.choice([rank for rank in range(self.job.ranks) if self.job.home(rank) is machine])
        old = self.job.processes[rank]
        machine.agent.terminate()
        if not until(lambda: self.job.processes[rank] != old, 30, 0.001):
            raise NotLanded("the rank did not move")
        if not any(event["rank"] == rank for event in self.job.since(moment, "moved")):
            self.count("followers met")
        self.strike(rank)
        until(lambda: not machine.is_on, 20)

    def lose_unreplicated_outcomes(self):
        """A machine's last outcomes can have reached only its neighbours' ranks, and then one of those is harmed too."""
        rank = self.draw.randrange(self.job.ranks)
        machine, *holders = self.job.copyset(rank)
        neighbour = next(it % self.job.ranks for it in range(rank, 2 * self.job.ranks) if self.job.home(it % self.job.ranks) is not machine)
        beside, pid = self.job.home(neighbour), self.job.processes[neighbour]
        stopped, way = self.draw.choice([[machine], holders, [beside, *holders]]), self.draw.choice(["kill", "pause", "machine", "none"])
        say("    of", machine, "while the agents of", stopped, f"stand still; rank {neighbour}: {way}")
        for each in stopped:
            each.agent.send_signal(signal.SIGSTOP)
        self.linger(0.2)
        if way == "kill":
            self.kill_together([neighbour])
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP if way == "pause" else 0)
        self.pool.power_off(machine, *[beside] * (way == "machine"))
        for each in stopped:
            each.agent.send_signal(signal.SIGCONT)
        self.linger(3)
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)

    def give_notice(self, machines, seconds):
        """They are destroyed at the deadline, whether they have left or not."""
        self.pool.command("drain", "--within", f"{seconds:.0f}s", *machines, seconds=seconds)
        self.count("deadlines")
        self.destroy(*machines)

    def short_notice(self):
        self.give_notice(self.pick(2), self.draw.choice([1, 2, 4]))

    def notice_to_a_copyset(self):
        self.give_notice(self.without_a_majority(self.job.copyset), 15)

    def notice_and_a_loss(self):
        machine, *holders = self.job.copyset(self.draw.randrange(self.job.ranks))
        self.pool.command("drain", "--within", "10s", *holders, seconds=self.draw.uniform(0.1, 1))
        self.pool.power_off(machine)
        machine.start()
        self.give_notice(holders, 9)

    def destroy_three_of_four(self):
        self.destroy(*self.without_a_majority(lambda rank: self.draw.sample(self.job.copyset(rank), 3)))
        self.count("bursts")

    def harm_a_trade(self):
        moment = time.time()
        event = self.job.next(0, "moved", seconds=40)
        if event["time"] > moment - 5:
            self.count("trades met")
        self.strike(event["rank"])


@dataclass
class Trial:
    parts: str
    faults: str
    needs: str  # What must have been seen, or the mechanism was not reached
    flags: str = "--checkpoint-every 2s"
    agents: str = "--slots 2 --cores 3"
    machines: int = 7
    ranks: int = 8
    rate: str = ""  # Of each machine's link. Images are packed, and guests stay, only where that is slow.


EVERY_LOSS = "kill kill_a_pair_twice kill_during_a_replay kill_during_a_restore zombie cut_one_way power_cut restart_a_copyset harm_a_move"
TRIALS = {
    "packed": Trial("field,ring,mute", f"{EVERY_LOSS} damage_a_copy", "pages checked", rate="400mbit"),
    "images": Trial("field,ring,mute", f"{EVERY_LOSS} damage_a_copy hail kill_the_agent", "pages checked", "--checkpoint-every 500ms"),
    "large": Trial("large,field,mute", f"{EVERY_LOSS} hail cut_partly pause_the_agent", "messages"),
    "spilled": Trial("large", "damage_a_log", "faults", "--checkpoint-every 5s --log-budget 16M --log-disk 256M"),
    "reads": Trial("mesh,reads,ring,mute", "kill hail harm_a_move hail_on_the_launcher kill_the_launcher_and_a_machine zombie", "faults"),
    "timed": Trial("timed,field,mute", f"{EVERY_LOSS} hail pause_the_agent kill_the_agent restart_a_copyset_in_turn kill_two", "messages"),
    "piggybacks": Trial("timed", "lose_unreplicated_outcomes", "messages"),
    "guests": Trial("field,uneven,wild,mute", "harm_a_rank_that_stays", "ranks that stayed", "--checkpoint-every 8s", "--slots 2 --cores 1",
                    ranks=10, rate="200mbit"),
    "reserves": Trial("field,wild", "harm_the_spare", "restores on a spare", agents="--slots 1 --cores 1", ranks=4),
    "deadlines": Trial("field,wild,mute", "short_notice notice_to_a_copyset notice_and_a_loss", "deadlines", machines=9, rate="400mbit"),
    "holders": Trial("ring,wild", "destroy_three_of_four restart_a_copyset kill_during_a_restore power_cut drain_and_kill", "bursts",
                     "--checkpoint-every 1s --holders 3", machines=9),
    "regroup": Trial("far,mesh,mute", "harm_a_trade", "trades met", "--checkpoint-every 2s --regroup", "--slots 4 --cores 1", ranks=16),
    "auto-restart": Trial("wild,mpiio", "", "restarts by itself", "--checkpoint-every 500ms", machines=9),
    "queue": Trial("field,wild", "", "stops", "--checkpoint-every 3s"),
    "shards": Trial("far", "", "restarts by itself", agents="--slots 20 --cores 1", machines=9, ranks=132),
}


def restart_by_itself(pool, trial, options, draw):
    """Every copy of a rank is destroyed, amid an upload or not. Another machine may restart while the set is read."""
    flags = f"{trial.flags} --archive {pool.folder}/disk-archive --archive-every 1s --auto-restart --wait-for-copies 3s"
    job = Job(pool, trial.ranks, trial.parts, flags, watch=False)
    faults, end, moment = Aimed(pool, job, draw), time.time() + options.seconds, 0
    job.next(0, "archived", seconds=120)
    while not moment or time.time() < end:
        faults.linger(2)
        victims, moment = faults.without_a_majority(job.copyset), time.time()
        faults.destroy(*victims)
        faults.count("faults")
        with suppress(NotLanded):
            moment = job.next(moment, "accepted", seconds=75)["time"]
            faults.count("restarts by itself")
            if draw.random() < 0.7:
                faults.linger(0.5)
                faults.restart([draw.choice(pool.machines)])
                faults.count("faults")
        if not until(lambda moment=moment: len(job.since(moment, "archived")) > 1 and len(pool.live()) == len(pool.machines), 120, 0.3):
            job.note("broken", promise="P107 a burst needs nobody", what=job.last_words(3))
            break
    return has_files_of_one_run(job, options.trials[0])


def has_files_of_one_run(job, title):
    """A restart takes the files back, and not stdout, the events or the tap."""
    job.finish()
    evidence = checker.Evidence(job.folder)
    evidence.stdout, evidence.events, evidence.tap = evidence.appended, [], []
    return checker.Check(evidence).report(title)


def take_turns(pool, trial, draw, by_time):
    """One job runs, a second waits for its slots, and a third for the second. The first is stopped amid a fault, and restarted last."""
    def demand(holds, promise, what):
        if not holds:
            first.note("broken", promise=promise, what=what)

    def submit(*words, **options):
        job = Job(pool, *words, watch=False, **options)
        job.next(0, "accepted")
        return job

    def harm(*names):
        say(" ", name := draw.choice(names))
        getattr(faults, name)()
        faults.count("faults")
        pool.heal()

    archive, limit = pool.folder / f"disk-archive{Job.count}", 30
    first = submit(trial.ranks, trial.parts, f"{trial.flags} --archive {archive}" + f" --time {limit}s" * by_time)
    second = submit(trial.ranks, "wild", trial.flags, rounds=50)
    third = submit(3, "wild", f"{trial.flags} --after {second.number}", rounds=50)
    faults, began = Aimed(pool, first, draw), first.next(0, "started")["time"]
    first.next(0, "archived")
    harm("power_cut", "kill_two", "storm", "restart_a_copyset")
    Aimed(pool, draw.choice([second, third]), draw).kill_the_launcher(lambda: first.goes_on(75, times=1))
    time.sleep(max(0, began + limit - time.time()) * by_time)
    # A stop may use the generation that is under way. That began after the last save.
    moment, saves = time.time(), [event["time"] for event in first.since(0, "saved") if event["rank"] == 0]
    with ThreadPoolExecutor() as beside:
        if not by_time:
            beside.submit(pool.command, "stop", first.number, seconds=120)
            until(lambda: first.state()[0] in ("stopping", "stopped"), 20, 0)
        harm("power_cut", "kill", "kill_two", "kill_a_rank", "cut", "restart_a_copyset")
        until(lambda: first.launcher.poll() is not None, 120)
    demand(first.launcher.poll() == (124 if by_time else 85), "P114 stop and --time", f"{first.launcher.poll()}: {first.last_words(3)}")
    until(lambda: third.launcher.poll() is not None, 120)
    holds = True
    for job, earlier in (second, first.since(0, "archived")[-1]["time"]), (third, second.progress_at):
        job.finish(0)
        holds &= checker.Check(checker.Evidence(job.folder)).report(f"{job.folder.name} of the queue")
        demand(all(event["time"] > earlier - 1 for event in job.since(0, "started")), "P113 jobs wait their turn", job.folder.name)
    if first.launcher.poll() is not None:
        demand(by_time or first.since(moment, "archived"), "P114 stop and --time", "no set was taken")
        moment = time.time()
        first.launch("restart", archive)
        first.goes_on(75, times=1)
        first.finish()
        taps = checker.Evidence(first.folder).tap
        reached = max(tap[4] for tap in taps if tap[0] < saves[-1])
        # A rank that was lost amid the set has an older checkpoint there, and replays up to the others.
        again = max(min((tap[4] for tap in taps if tap[0] > moment and tap[2] == rank), default=-1) for rank in range(first.ranks))
        demand(by_time or again >= reached, "P114 stop and --time", f"it was saved after round {reached}, and went on from {again}")
        faults.count("stops")
    return has_files_of_one_run(first, "stopped by time" if by_time else "stopped") and holds


def main(folder):
    (name,), draw = options.trials, random.Random(options.seed)
    trial = TRIALS[name]
    say(name, "with seed", options.seed)
    pool = Pool(folder, trial.machines, trial.agents, real_cuts=options.real_cuts)
    for machine in pool.machines if trial.rate else []:
        sh(f"{machine.inside} tc qdisc add dev eth0 root tbf rate {trial.rate} burst 128kb latency 20ms")
    if trial.faults:
        options.ranks = trial.ranks
        history.WORKLOADS[name] = trial.parts, False, not {"wild", "timed"} & set(trial.parts.split(","))
        history.AIMED[name] = trial.flags, trial.faults
        holds = history.run(pool, name, options, [], draw, 0, Aimed)
    elif name == "queue":
        holds = all(take_turns(pool, trial, draw, by_time) for by_time in (False, True, False, False))
    else:
        holds = restart_by_itself(pool, trial, options, draw)
    if holds and not checker.Check(checker.Evidence(folder / "job1")).seen[trial.needs]:
        raise NotLanded(f"there were no {trial.needs}")
    return int(not holds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=list(TRIALS))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one for each trial")
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="in place of the trial's own")
    parser.add_argument("--seconds", type=int, default=80, help="faults go on for half as long, and until each has come")
    parser.add_argument("--sync", choices=["never", "sometimes", "always"], default="sometimes", help="--sync-determinants")
    parser.add_argument("--flags", default="", help="more options for `holdfast run`")
    parser.add_argument("--real-cuts", action="store_true", help=harness.REAL_CUTS)
    options = parser.parse_args()
    if len(options.trials) > 1:
        codes = {subprocess.run([sys.executable, *sys.argv, "--trials", name], check=False).returncode for name in options.trials}
        sys.exit(1 if 1 in codes else 2 if any(codes) else 0)
    harness.enter(main)
