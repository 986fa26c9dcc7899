"""Computes the states of diffuser.c again, from the outcomes that it has written down, and compares its files and stdout with those."""

import copy
from collections.abc import Iterator
from functools import reduce
from itertools import chain
from pathlib import Path

from cruncher import Lines, parse
from gossip import read

SLICES, OFFSETS, WORD = 61, (1, -1, 2, -2), 2**64
SENT, GOT, CLOCK, OLD_SEED, HALOS = range(2, 7)
TICK, SUM, STATE, WRONG = range(HALOS + 3 * len(OFFSETS), HALOS + 3 * len(OFFSETS) + 4)


def mix(a: int, b: int) -> int:
    a = ((a ^ b) * 0xD6E8FEB86659FD93 + b) % WORD
    return a ^ a >> 32


def wrong_records(records: list[Lines], seed: int) -> Iterator[str]:
    ranks = range(len(records))
    if not records[0] or any([line[:2] for line in records[rank]] != [[rank, round] for round in range(len(records[0]))] for rank in ranks):
        yield "P22: a record has lost or doubled a line"
        return
    states = [mix(seed, rank) for rank in ranks]
    slices = [[mix(state, index) for index in range(SLICES)] for state in states]
    for round, step in enumerate(zip(*records)):
        terms = [reduce(mix, line[SENT:SUM], state) for line, state in zip(step, states)]
        for rank, line in enumerate(step):
            where, senders = f"rank {rank} in round {round}", [(rank - offset) % len(records) for offset in OFFSETS]
            halos = [[sender, tag, mix(states[sender], tag)] for tag, sender in enumerate(senders)]
            if sorted(line[at : at + 3] for at in range(HALOS, TICK, 3)) != sorted(halos) or line[GOT] != step[rank - 1][SENT]:
                yield f"P2: {where} got other messages than were sent"
            if line[SUM] != sum(terms) % WORD:
                yield f"P29: {where} got a sum of other terms"
            if line[WRONG] or line[OLD_SEED] != slices[rank][round % SLICES] or line[STATE] != mix(terms[rank], line[SUM]):
                yield f"P1: {where} has a wrong state or memory"
            if round and line[CLOCK] < records[rank][round - 1][CLOCK]:
                yield f"P25: the clock of {where} went back"
            slices[rank][round % SLICES] = line[STATE]
        states = [line[STATE] for line in step]


def wrong_copy(records: list[Lines], lines: Lines, complaint: str) -> Iterator[str]:
    if sorted(lines, key=lambda line: line[0]) != list(chain(*records)):
        yield f"{complaint} has {len(lines)} lines, which are not the {sum(map(len, records))} of the records"


def records_in(folder: Path, ranks: int) -> list[Lines]:
    return [parse(read(folder / f"record.{rank}")) for rank in range(ranks)]


def wrong_output(folder: Path, ranks: int, seed: int, stdout: bytes) -> Iterator[str]:
    records = records_in(folder, ranks)
    yield from wrong_records(records, seed)
    yield from wrong_copy(records, parse(read(folder / "diary")), "P22: the file to which all append")
    yield from wrong_copy(records, parse(stdout), "P21: stdout")


def forgeries_noticed(records: list[Lines], seed: int) -> Iterator[bool]:
    """One bit of each field, and then a line that is doubled, lost or out of turn."""
    records = [lines[: SLICES + 2] for lines in records]
    for field in range(WRONG + 1):
        forged = copy.deepcopy(records)
        forged[1][-1][field] ^= 1
        yield any(wrong_records(forged, seed))
    lines = list(chain(*records))
    yield from (any(wrong_copy(records, forged, "")) for forged in (lines + lines[-1:], lines[1:], lines[1::-1] + lines[2:]))
