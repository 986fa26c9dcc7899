#!/usr/bin/env python3
"""Prints where a job's time went on real machines, phase by phase, as tables in Markdown.

STEM is that of `bench/real-pool launcher`. Each MACHINE is a folder with what `bench/sample.py` printed there (samples.csv),
the log of its agent from `--log-json --log-level debug` (agent.log), and its file of losses, if it had any (losses).
"""
import argparse
import csv
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

Event = dict[str, Any]
# Moves that are further apart count as two phases.
SECONDS_BETWEEN_MOVES = 6


@dataclass
class Machine:
    samples: dict[int, Counter[str]]
    names: list[str] = field(default_factory=list)
    stored_at: list[float] = field(default_factory=list)

    def spent(self, seconds: Iterable[int]) -> Counter[str]:
        total: Counter[str] = Counter()
        for second in seconds:
            total.update(self.samples.get(second, {}))
        return total


@dataclass
class Phase:
    name: str
    began: float
    ends: dict[str, float]
    """When each machine that took part had finished."""

    def end(self, share: float) -> float:
        return quantile(self.ends.values(), share)

    def seconds(self, share: float) -> range:
        return range(int(self.began) + 1, int(self.end(share)) + 2)


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def read_machine(folder: Path) -> Machine:
    with (folder / "samples.csv").open() as file:
        rows = [{name: int(value) for name, value in row.items()} for row in csv.DictReader(file)]
    machine = Machine({row.pop("time"): Counter(row) for row in rows})
    for line in (folder / "agent.log").read_text().splitlines():
        if '"listening"' in line:
            machine.names.append(json.loads(line)["name"])
        elif '"parcel ' in line and ": received " in line:
            machine.stored_at.append(datetime.fromisoformat(json.loads(line)["timestamp"]).timestamp())
    return machine


def last_on_each(events: Iterable[Event]) -> dict[str, float]:
    return {event["machine"]: event["time"] for event in events}


def generations(saved: list[Event], machines: list[Machine]) -> Iterator[Phase]:
    """A machine has finished when it has stored the last image that it holds."""
    for number, commit in enumerate(bursts(saved, 1), 1):
        began, ended = min(it["time"] - it["seconds"] for it in commit), commit[-1]["time"]
        stored = {it.names[0]: [at for at in it.stored_at if began <= at <= ended] for it in machines}
        if ends := {name: max(times) for name, times in stored.items() if times}:
            yield Phase(f"Generation {number}, of {len(commit)} ranks", began, ends)


def recoveries(kinds: dict[str, list[Event]], cut_at: dict[str, float]) -> Iterator[Phase]:
    """A machine has finished when the lost ranks that it has taken have caught up."""
    caught_up: dict[tuple[int, int], float] = {(it["rank"], it["epoch"]): it["time"] for it in kinds["caught_up"]}
    placed = sorted(kinds["started"] + kinds["restored"] + kinds["moved"], key=lambda it: it["time"])
    for loss in kinds["lost"]:
        homes = {it["rank"]: it for it in placed if it["time"] < loss["time"]}
        epochs = {rank: it["epoch"] for rank, it in homes.items() if it["machine"] == loss["machine"]}
        heirs = [it for it in kinds["restored"] if epochs.get(it["rank"]) == it["epoch"] - 1]
        ends = sorted((caught_up.get((it["rank"], it["epoch"]), 0) or it["time"], it["machine"]) for it in heirs)
        if ends:
            name = f"Loss of {len(epochs)} ranks" + ("" if loss["machine"] in cut_at else ", not planned")
            yield Phase(name, cut_at.get(loss["machine"], 0) or loss["time"], {machine: at for at, machine in ends})


def bursts(events: list[Event], gap: float) -> list[list[Event]]:
    found: list[list[Event]] = []
    for event in events:
        if not found or event["time"] - found[-1][-1]["time"] > gap:
            found.append([])
        found[-1].append(event)
    return found


def shares(spent: Counter[str]) -> list[float]:
    """Computing; sending, with all else of the agent's and the kernel's; waiting for the disk; stolen; waiting for others."""
    ranks = spent["ranks_user"] + spent["ranks_system"]
    parts = [ranks, spent["busy"] - ranks, spent["iowait"], spent["steal"], spent["idle"]]
    return [part / max(1, sum(parts)) for part in parts]


def percent(spent: Counter[str]) -> str:
    return ", ".join(f"{100 * share:.0f}" for share in shares(spent))


def all_spent(machines: Iterable[Machine], seconds: Iterable[int]) -> Counter[str]:
    listed = list(seconds)
    return sum((it.spent(listed) for it in machines), Counter())


def show_phases(phases: list[Phase], machines: dict[str, Machine], steps: list[float]) -> None:
    print("| Phase | At, s | Machines | Half, 90%, last, s | Their time up to 90%, % | The last one's, % | Longest step, s |")
    print("| --- | --- | --- | --- | --- | --- | --- |")
    for phase in phases:
        ends = ", ".join(f"{phase.end(share) - phase.began:.1f}" for share in (0.5, 0.9, 1))
        last = machines[max(phase.ends, key=phase.ends.__getitem__)]
        spent = all_spent((machines[name] for name in phase.ends), phase.seconds(0.9))
        longest = max((to - at for at, to in pairwise(steps) if at < phase.end(1) and to > phase.began), default=0)
        print(f"| {phase.name} | {phase.began - steps[0]:.0f} | {len(phase.ends)} | {ends} | {percent(spent)} "
              f"| {percent(last.spent(phase.seconds(1)))} | {longest:.1f} |")


def show_steps(phases: list[Phase], machines: list[Machine], steps: list[float]) -> None:
    """A machine has finished a step when it has had the processor time that it uses for one."""
    lengths = [to - at for at, to in pairwise(steps[1:])]
    print(f"\n{len(lengths)} steps took {steps[-1] - steps[0]:.1f} s with the launch: {quantile(lengths, 0.5):.2f} s at the median, "
          f"{quantile(lengths, 0.99):.1f} s at the 99th percentile and {max(lengths):.1f} s at worst.")
    # A move halts its rank before its event.
    quiet = [(at, to) for at, to in pairwise(steps[1:]) if all(to < it.began - 2 or at > it.end(1) + 1 for it in phases)]
    seconds = [second for at, to in quiet for second in range(int(at) + 1, int(to) + 1)]
    step = sum(to - at for at, to in quiet) / len(quiet)
    busy = [it for it in machines if shares(it.spent(seconds))[0] > 0.02]
    busy.sort(key=lambda it: -shares(it.spent(seconds))[-1])
    print(f"The {len(quiet)} quiet ones took {step:.2f} s on average, and the machines' time was {percent(all_spent(busy, seconds))}%.\n")
    print("| Machine, by its work in a quiet step | Work, s | Its time, % |\n| --- | --- | --- |")
    for label, share in ("Half", 0.5), ("90%", 0.9), ("99%", 0.99), ("Last", 1):
        spent = busy[min(len(busy) - 1, int(share * len(busy)))].spent(seconds)
        print(f"| {label} | {step * (1 - shares(spent)[-1]):.2f} | {percent(spent)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stem", metavar="STEM")
    parser.add_argument("folders", metavar="MACHINE", type=Path, nargs="+")
    options = parser.parse_args()
    kinds: dict[str, list[Event]] = defaultdict(list)
    for event in map(json.loads, Path(f"{options.stem}.events").read_text().splitlines()):
        kinds[event["event"]].append(event)
    began = kinds["accepted"][0]["time"]
    steps = [began, *map(float, Path(f"{options.stem}.printed").read_text().split())]
    machines = [read_machine(folder) for folder in options.folders]
    losses = [line.split() for folder in options.folders for file in folder.glob("losses") for line in file.read_text().splitlines()]
    moves = [Phase(f"Moves of {len(it)} ranks", it[0]["time"], last_on_each(it)) for it in bursts(kinds["moved"], SECONDS_BETWEEN_MOVES)]
    phases = [Phase("Launch", began, last_on_each(kinds["started"])), *generations(kinds["saved"], machines),
              *recoveries(kinds, {name: float(at) for at, name in losses}), *moves]
    phases.sort(key=lambda it: it.began)
    print("Shares of time are: computing, sending, on disk, stolen by the host, waiting for other machines.\n")
    show_phases(phases, {name: it for it in machines for name in it.names}, steps)
    show_steps(phases, machines, steps)


if __name__ == "__main__":
    main()
