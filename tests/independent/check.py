#!/usr/bin/env python3
"""Holds what a witness left in FOLDER against the promises. Usage: check.py FOLDER [UNDISTURBED]

It knows the runtime only from the documents. README.md describes the folder.
"""

import bisect
import hashlib
import json
import re
import struct
import sys
import zlib
from collections import Counter, defaultdict
from pathlib import Path

PAUSE_WITHIN = 15
# "The last second or so" before a loss, in docs/promises.md.
JUST_BEFORE = 2


def lines(path):
    if path.exists():
        with open(path, errors="replace") as file:
            yield from (line.rstrip("\n") for line in file)


def as_float(word):
    return struct.unpack("<d", struct.pack("<Q", int(word, 16)))[0]


def documented_sum(terms):
    """Pairs, then pairs of pairs, as docs/supported-mpi.md has it."""
    while len(terms) > 1:
        terms = [terms[i] + terms[i + 1] if i + 1 < len(terms) else terms[i] for i in range(0, len(terms), 2)]
    return terms[0]


def ranks_named(message):
    runs = re.findall(r"(\d+)(?:-(\d+))?", message)
    return [rank for first, last in runs for rank in range(int(first), int(last or first) + 1)]


class Record:
    """One rank's account of itself."""

    def __init__(self, path, complain):
        self.channels = {kind: defaultdict(hashlib.sha1) for kind in "SR"}
        self.counts = {kind: Counter() for kind in "SR"}
        self.said = {"P": [], "F": []}
        self.rounds, self.sums, self.ranks, self.ended = [], [], 0, None
        chain, clocks, identities = 0, None, set()
        for number, line in enumerate(lines(path), 1):
            mark, _, text = line.partition(" ")
            if f"{zlib.crc32(text.encode(), chain):08x}" != mark.lower():
                complain("history", f"{path.name}:{number} does not follow from the line before")
                return
            chain = int(mark, 16)
            kind, *words = text.split()
            if kind in "SR":
                channel = int(words[0]), int(words[1])
                self.channels[kind][channel].update(f"{words[2]} {words[3]}\n".encode())
                self.counts[kind][channel] += 1
            elif kind == "N":
                self.rounds.append(chain)
            elif kind == "A":
                self.sums.append(tuple(map(as_float, words)))
            elif kind in "PF":
                self.said[kind].append(f"{words[0]} {chain:08x}")
            elif kind == "T":
                now = list(map(int, words))
                if clocks and any(new < old for new, old in zip(now, clocks)):
                    complain("clocks", f"{path.name}:{number}: a clock went back from {clocks} to {now}")
                clocks = now
            elif kind == "I":
                identities.add((words[0], words[1]))
            elif kind == "B":
                self.ranks = int(words[0])
            elif kind == "E":
                self.ended = int(words[0])
        if len(identities) > 1:
            complain("identity", f"{path.name} has several: {identities}")
        if self.ended != len(self.rounds):
            complain("history", f"{path.name} has {len(self.rounds)} rounds and ends at {self.ended}")


class Check:
    """`broken` lists (promise, what happened); `seen` says how much was put to the test."""

    def __init__(self, folder, undisturbed=None):
        self.folder, self.broken, self.seen = folder, [], Counter()
        self.events = [json.loads(line) for line in lines(folder / "events")]
        self.seen.update(event["event"] for event in self.events)
        self.processes = defaultdict(dict)
        for line in lines(folder / "tap"):
            time, address, rank, pid, round, chain = line.split()
            steps = self.processes[int(rank)].setdefault((address, int(pid)), [])
            steps.append((float(time), int(round), int(chain, 16)))
        self.saved_is_saved()
        self.no_work_is_repeated_without_cause()
        self.pauses_are_real()
        self.halts_have_a_cause()
        if list(lines(folder / "code")) != ["0"] or not self.seen["finished"]:
            self.complain("completion", f"the job ended with {list(lines(folder / 'code'))}")
            return
        first = Record(folder / "record.0", self.complain)
        self.records = [first] + [Record(folder / f"record.{r}", self.complain) for r in range(1, first.ranks)]
        self.each_message_once()
        self.sums_have_one_order()
        self.said_once("stdout", "P")
        self.said_once("shared", "F")
        self.the_record_is_the_last_process()
        if undisturbed:
            self.same_bytes(undisturbed)

    def complain(self, promise, what):
        self.broken.append((promise, what))

    def during(self, name, event):
        """The spans of that file which hold the event, each as the words that follow its times."""
        spans = (line.split() for line in lines(self.folder / name))
        return [words for begin, end, *words in spans if float(begin) <= event["time"] <= float(end)]

    def same_bytes(self, undisturbed):
        def output(folder):
            files = [*folder.glob("field.*"), *folder.glob("draft.*")]
            results = [line for line in lines(folder / "stdout") if not line.startswith("say ")]
            return {"stdout": results} | {file.name: file.read_bytes() for file in files}

        ours, theirs = output(self.folder), output(undisturbed)
        self.seen["outputs compared"] = len(theirs)
        for name in ours.keys() | theirs.keys():
            if ours.get(name) != theirs.get(name):
                self.complain("1 same bytes", f"{name} differs from the undisturbed run's")

    def sums_have_one_order(self):
        for number, pairs in enumerate(zip(*(record.sums for record in self.records))):
            self.seen["sums"] += 1
            if {total for _, total in pairs} != {documented_sum([term for term, _ in pairs])}:
                self.complain("1 sums", f"reduction {number} is not the documented sum of its terms")

    def said_once(self, name, kind):
        said = defaultdict(list)
        for line in lines(self.folder / name):
            if line.startswith("say "):
                _, rank, rest = line.lower().split(" ", 2)
                said[int(rank)].append(rest)
        for rank, record in enumerate(self.records):
            if said[rank] != record.said[kind]:
                self.complain(f"1 {name}", f"rank {rank}'s lines in {name} are not those of its record")

    def each_message_once(self):
        sent, got = {}, {}
        for rank, record in enumerate(self.records):
            for (peer, tag), digest in record.channels["S"].items():
                sent[rank, peer, tag] = record.counts["S"][peer, tag], digest.hexdigest()
            for (peer, tag), digest in record.channels["R"].items():
                got[peer, rank, tag] = record.counts["R"][peer, tag], digest.hexdigest()
        self.seen["messages"] = sum(count for count, _ in sent.values())
        for key in sent.keys() | got.keys():
            if sent.get(key) != got.get(key):
                self.complain("2 messages", f"(from, to, tag) {key}: sent {sent.get(key)}, received {got.get(key)}")

    def restored_unwatched(self, accepted):
        """The first tap, rank and machine of each process that began after that span did, and that no later event tells of."""
        told = {(event["rank"], event["pid"]) for event in self.events if "pid" in event and event["time"] >= accepted["time"]}
        for begin, end, *machines in (line.split() for line in lines(self.folder / "unwatched")):
            if float(begin) <= accepted["time"] <= float(end):
                names = {address: name for name, _, address in (machine.partition("@") for machine in machines)}
                return sorted(
                    (steps[0][0], rank, names[address])
                    for rank, processes in self.processes.items()
                    for (address, pid), steps in processes.items()
                    if steps[0][0] > float(begin) and address in names and (rank, pid) not in told
                )
        return []

    def saved_is_saved(self):
        """Promises 3 and 4, as far as the events tell."""
        home, saved, fence, excused = {}, Counter(), Counter(), set()
        saved_at, placed_at = Counter(), 0
        killed = set(lines(self.folder / "killed"))
        consents = [float(line) for line in lines(self.folder / "consents")]
        erasures = [float(line) for line in lines(self.folder / "erased")]
        saves_since_consent, unseen = None, []
        for event in self.events:
            kind, rank = event["event"], event.get("rank")
            # A rank that was restored unwatched is a survivor again from its new process's first tap.
            while unseen and unseen[0][0] < event["time"]:
                _, found, home[found] = unseen.pop(0)
                excused.discard(found)
            while consents and consents[0] < event["time"]:
                consents.pop(0)
                saves_since_consent = Counter()
            if kind == "saved" and saves_since_consent is not None:
                saves_since_consent[rank] += 1
                # The job has gone on without using the consent, which was for that halt only.
                if saves_since_consent[rank] > 2:
                    saves_since_consent = None
            if kind in ("saved", "moved", "restored", "caught_up") and event["epoch"] < fence[rank]:
                self.complain("4 fenced", f"{event} comes after epoch {fence[rank]}")
            if kind == "lost":
                excused |= {rank for rank, machine in home.items() if machine == event["machine"]}
            elif kind == "warning" and "every rank goes back" in event["message"]:
                # Each takes its user's consent, after a halt. A halt takes restarts of a machine and its holders, and
                # in jobs as small as these a restore, a move or erased records around the loss, after the named ranks' last saves.
                self.seen["general rollbacks"] += 1
                earliest = min(saved_at[rank] for rank in ranks_named(event["message"]))
                consented = saves_since_consent is not None or self.during("consented", event)
                saves_since_consent = None
                caused = any(earliest - JUST_BEFORE < cause <= event["time"] for cause in [placed_at, *erasures])
                if consented and caused and not self.during("spared", event):
                    excused |= home.keys()
            elif kind == "accepted":
                # Events from the time without a launcher are lost, so the ranks of a machine destroyed then may be anywhere.
                destroyed = {word.partition("@")[0] for word in sum(self.during("unwatched", event), [])}
                home = {rank: machine for rank, machine in home.items() if machine not in destroyed}
                unseen = [process for process in self.restored_unwatched(event) if process[1] not in home]
            elif kind == "saved":
                if len(set(event["holders"]) - {home.get(rank)}) < 2:
                    self.complain("3 holders", f"{event} while the rank is on {home.get(rank)}")
                if event["checkpoint"] < saved[rank]:
                    self.complain("3 numbers", f"{event} follows checkpoint {saved[rank]}")
                saved[rank], saved_at[rank] = event["checkpoint"], event["time"]
            elif kind == "restored":
                if event["checkpoint"] < saved[rank]:
                    self.complain("3 too far back", f"{event}, but {saved[rank]} was saved")
                if rank in home and rank not in excused:
                    self.complain("3 survivor", f"{event}, but {home[rank]} was not lost")
            if kind in ("started", "restored", "moved"):
                home[rank] = event["machine"]
                unseen = [process for process in unseen if process[1] != rank]
                excused.discard(rank)
                if f"{rank} {event['epoch']}" in killed:
                    excused.add(rank)
            if kind in ("replaced", "restored", "moved"):
                fence[rank], placed_at = max(fence[rank], event["epoch"]), event["time"]

    def no_work_is_repeated_without_cause(self):
        """Promise 3, as the processes themselves tell it. A follower must not reach the world, so it may not even tap."""
        for rank, processes in self.processes.items():
            events = [event for event in self.events if event.get("rank") == rank and "epoch" in event]
            if len(processes) > 1 + max((event["epoch"] for event in events), default=0):
                self.complain("3 unannounced", f"rank {rank} had more processes than epochs")
            by_pid = {pid: steps for (_, pid), steps in processes.items()}
            for event in self.events:
                if event["event"] == "unfollowed" and event["rank"] == rank:
                    if event["follower_pid"] in by_pid.keys() - {each.get("pid") for each in events}:
                        self.complain("3 unannounced", f"{event}, but that process has tapped")
            for steps in processes.values():
                if len({round for _, round, _ in steps}) < len(steps):
                    self.complain("3 rollback", f"one process of rank {rank} did a round twice")
            if len(by_pid) < len(processes):
                continue  # The events name no address, so equal ids on two machines cannot be told apart.
            # Checkpoint k is taken after k - 1 is saved, so it holds the rounds begun by then.
            steps, epoch, reached = [], 0, {}
            for event in events:
                if event["event"] == "saved" and event["epoch"] == epoch and steps:
                    early = [round for time, round, _ in steps if time < event["time"] - 1]
                    reached.setdefault(event["checkpoint"] + 1, max(early, default=0))
                if event["event"] not in ("started", "restored", "moved"):
                    continue
                before, steps = steps, by_pid.get(event["pid"], [])
                directly, epoch = event["epoch"] == epoch + 1, event["epoch"]
                if event["event"] == "restored":
                    reached = {k: round for k, round in reached.items() if k <= event["checkpoint"]}
                if not steps or not before:
                    continue
                first, last = min(step[1] for step in steps), max(step[1] for step in before)
                self.seen["rounds replayed"] += max(0, last + 1 - first)
                if event["event"] == "moved" and directly and first <= last:
                    self.complain("3 move", f"{event} repeats rounds {first} to {last}")
                if event["event"] == "restored" and first < reached.get(event["checkpoint"], 0):
                    self.complain("3 stale image", f"{event} begins with round {first}")

    def the_record_is_the_last_process(self):
        """Promise 4: where a rank's processes disagree, the last one's history was published."""
        for rank, processes in self.processes.items():
            published = self.records[rank].rounds
            last = max(processes.values(), key=lambda steps: (steps[-1][1], steps[0][0]))
            for steps in processes.values():
                if any(round >= len(published) or published[round] != chain for _, round, chain in steps):
                    self.seen["histories discarded"] += 1
                    if steps is last:
                        self.complain("4 history", f"record.{rank} is not what its last process did")

    def halts_have_a_cause(self):
        """A job that asks for a consent which it does not need has stopped until somebody comes."""
        for line in lines(self.folder / "consents"):
            self.seen["halts"] += 1
            if any(self.during(name, {"time": float(line)}) for name in ("spared", "unattended", "consented")):
                self.complain("3 needless halt", f"the job had halted at {line}")

    def pauses_are_real(self):
        times = sorted(step[0] for each in self.processes.values() for steps in each.values() for step in steps)
        self.seen["longest stall, s"] = round(max((b - a for a, b in zip(times, times[1:])), default=0))
        changes = [event for event in self.events if event["event"] in ("paused", "resumed")]
        for line in lines(self.folder / "outages"):
            begin, end = map(float, line.split())
            self.seen["outages"] += 1
            said = [event["event"] for event in changes if event["time"] <= begin + PAUSE_WITHIN]
            if said[-1:] != ["paused"]:
                self.complain("5 says so", f"not paused {PAUSE_WITHIN} s into the outage of {begin}")
            if bisect.bisect(times, end) > bisect.bisect(times, begin + PAUSE_WITHIN):
                self.complain("5 stands still", f"ranks advanced during the outage of {begin}")

    def report(self):
        print(self.folder, "BROKEN" if self.broken else "holds", dict(+self.seen))
        shown = Counter()
        for promise, what in self.broken:
            shown[promise] += 1
            if shown[promise] <= 3:
                print(f"  {promise}: {what}")
        return not self.broken


if __name__ == "__main__":
    sys.exit(0 if Check(*map(Path, sys.argv[1:3])).report() else 1)
