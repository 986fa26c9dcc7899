"""Draws small programs of file calls, for file-oracle.py.

Only one process or thread has the turn at any time. It hands that on by a message, a pipe, a name, a write, a printed line or its
end, so every call has one right result. Each seed uses a few of the calls, actors and names, so that those meet often.
"""
import os
import random
from collections import defaultdict, namedtuple

RANKS, SLOTS, TURNS, OUTSIDE = 3, 3, 24, "outside"
FILES, FOLDERS = ["a", "b", "d/a"], ["d", "e"]
ACTORS = ["thread", "server", "server", "fork", "popen", "system"]
WAYS = ["message", "message", "flag", "mark", "grow", "print"]
# The verbs of file_calls.h in themes: a name, verbs that change it, and verbs that show the change.
THEMES = [("a", "write pwrite", "pread fstat cat stat"), ("a", "pwrite put", "pread"), ("a", "write", "cat stat"),
          ("a", "write dup close fsync", "read seek"), ("a", "ftruncate truncate write", "fstat pread cat"),
          ("a", "pwrite put map", "look"), ("a", "flock flock close", "flock"), ("a", "put remove rename open", "cat stat pread list"),
          ("a", "link remove put", "stat fstat cat"), ("d/a", "chmod utime", "stat fstat"), ("e", "mkdir mkdir remove rename", "stat"),
          ("c", "symlink remove", "lstat readlink cat"), ("d", "chdir rename mkdir", "getcwd list statat")]
ON_SLOTS = ["open", "close", "dup", "write", "pwrite", "read", "pread", "seek", "ftruncate", "fstat", "statat", "fsync", "flock", "map", "look"]
WRITING = [os.O_WRONLY | os.O_CREAT | it for it in (0, os.O_APPEND, os.O_TRUNC, os.O_EXCL)]
OPENING = [os.O_RDWR, os.O_RDWR | os.O_CREAT, os.O_RDWR | os.O_APPEND] * 3 + [os.O_RDONLY, *WRITING[:3]]

# `party` is a rank, OUTSIDE, or rank 0's script "before" or "after" its program.
Step = namedtuple("Step", "number party actor call")


def prepare(folder):
    for name in *FOLDERS, "order":
        (folder / name).mkdir()
    for name in FILES:
        (folder / name).write_text("old\n")
    for rank in range(RANKS):
        (folder / f"order/marks{rank}").touch()
    return folder


class Plan:
    def __init__(self):
        self.steps, self.ranks, self.has_script = [], 2, False

    @classmethod
    def parse(cls, text):
        """Steps have semicolons between them. Each has a party, an actor and a call, whose last words may be left out."""
        plan = cls()
        for party, actor, *words in map(str.split, text.split(";")):
            plan.add(int(party) if party.isdigit() else party, actor, *words, *["-", "-", "0", "0"][len(words):])
        return plan

    def add(self, party, actor, *words):
        self.steps.append(Step(len(self.steps), party, actor, " ".join(map(str, words))))

    def of(self, party):
        return [step for step in self.steps if step.party == party]

    def __str__(self):
        return "".join(" ".join(map(str, step)) + "\n" for step in self.steps)


class RandomPlan(Plan):
    def __init__(self, seed):
        super().__init__()
        dice = self.dice = random.Random(seed)
        self.open_slots, self.marking = defaultdict(set), set()
        self.ranks, self.has_script = dice.randint(1, RANKS), dice.random() < 0.25
        self.actors, self.ways = ["rank", *dice.sample(ACTORS, dice.randint(0, 2))], dice.sample(WAYS, 2)
        self.themes = dice.sample(THEMES, dice.choice([1, 1, 2, 3]))
        parties, turn = [*range(self.ranks)] * 2 + [OUTSIDE] * dice.randint(0, 2), 0
        # Most is cached, and least waited for, where the others only look.
        self.sole_writer = dice.choice([None, (0, "rank"), (0, self.actors[-1])])
        # At these turns the outside process may bring about a fault.
        pauses = dice.sample(range(TURNS), 3)
        self.in_script("before")
        for index in range(TURNS):
            turn = self.hand_over(turn, OUTSIDE if index in pauses else dice.choice(parties))
            if index in pauses:
                self.add(OUTSIDE, "pause", index % self.ranks)
            for _ in range(dice.randint(1, 2) * (turn in parties)):
                self.look_and_change(turn, self.actor(turn))
            if turn != OUTSIDE and dice.random() < 0.15:
                self.end_server(turn)
        for rank in reversed(range(self.ranks)):
            turn = self.hand_over(turn, rank)
        self.in_script("after")

    def actor(self, party):
        return "server" if party == OUTSIDE else self.dice.choice(self.actors)

    def end_server(self, rank):
        self.add(rank, "wait")
        self.open_slots[rank, True].clear()

    def in_script(self, part):
        for _ in range(2 * self.has_script):
            self.look_and_change(part, "script")

    def may_change(self, party, actor):
        return self.sole_writer in (None, (party, actor))

    def has_change(self, *verbs):
        return any(set(verbs) & set(changes.split()) for _, changes, _ in self.themes)

    def is_fit(self, actor, verb):
        return actor in ("rank", "thread", "server") or verb not in ON_SLOTS

    def look_and_change(self, party, actor):
        name, changes, looks = self.dice.choice(self.themes)
        for verbs in (looks, changes, looks)[:self.dice.choice([1, 2, 2, 2, 3]) if self.may_change(party, actor) else 1]:
            fit = [it for it in verbs.split() if self.is_fit(actor, it)]
            verb, other = self.dice.choice(fit or ["cat" if verbs is looks else "put"]), self.dice.choice([*FILES, *FOLDERS, "c", "e/a"])
            names = (name, other) if self.dice.random() < (0.5 if verb in ("rename", "symlink") else 0.9) else (other, name)
            (self.on_slot if verb in ON_SLOTS else self.on_name)(party, actor, verb, *names)

    def on_name(self, party, actor, verb, name, other):
        numbers = {"put": WRITING, "chmod": [0o755, 0o775], "stat": [1], "lstat": [1]}.get(verb, range(1, 40))
        self.add(party, actor, verb, name, f"step{len(self.steps)}" if verb == "put" else other, self.dice.choice(numbers))

    def on_slot(self, party, actor, verb, name, _):
        dice, opened = self.dice, self.open_slots[party, actor == "server"]
        slot = dice.choice([0] * 6 + [*range(SLOTS)])
        length = dice.choice([1, 5, 30, 5000, 1500000 if "write" in verb else 0])
        flags = dice.choice(OPENING) if self.may_change(party, actor) and name not in FOLDERS else os.O_RDONLY
        # Bug V63: other processes count the launcher's link to an open file that has lost its last name.
        with_links = int(actor != "server" or not self.has_change("remove", "rename"))
        words = {"open": (name, flags), "statat": ("a", 1), "fstat": (0, with_links),
                 "pread": (dice.choice([0, 0, 3]), 0), "seek": (dice.randint(-3, 9), dice.randrange(3)),
                 "flock": (dice.choice([1, 2, 8]), 0)}
        needed = [it for it in ["open"] + ["map"] * (verb == "look") if (it, slot) not in opened]
        for it in *needed, verb:
            if "write" in it and actor == "rank" and dice.random() < 0.7:
                self.add(party, "clock")  # Its reading delays the write.
            # Bug M40: a write stops the job if a thread without MPI has mapped the file.
            self.add(party, "rank" if (it, actor) == ("map", "thread") else actor, it, slot, *words.get(it, (length, dice.randrange(40))))
            opened.discard(("open", slot)) if it == "close" else opened.add((it, slot))

    def hand_over(self, giver, taker):
        if giver == taker:
            return taker
        way, number = self.dice.choice(self.ways), len(self.steps) + 16
        if way == "message" and OUTSIDE not in (giver, taker):
            self.add(giver, "send", taker), self.add(taker, "receive", giver)
        elif way == "print" and taker == OUTSIDE:
            self.add(giver, "print"), self.add(taker, "await-line", len(self.steps) - 1)
        elif way in ("mark", "grow") and giver != OUTSIDE:
            if giver not in self.marking:
                self.marking.add(giver), self.add(giver, "rank", "marks", f"marks{giver}", "-", 0)
            self.add(giver, "rank", way, "-", "-", number)
            self.add(taker, self.actor(taker), "await-mark" if way == "mark" else "await-size", f"marks{giver}", "-", number)
        else:
            self.add(giver, self.actor(giver), "flag", number, "-", 0), self.add(taker, self.actor(taker), "await-size", number, "-", 0)
        return taker
