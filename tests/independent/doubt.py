"""Forges a good run in one way for each of the checker's rules, and sees that the rule objects."""

import json
import shutil
import zlib

from check import Check, lines


def rewrite(path, change):
    path.write_text("".join(line + "\n" for line in change(list(lines(path)))))


def in_record(kind, change):
    """Changes the first two lines of a kind, and mends the chain so that only their sense is wrong."""

    def forge(marked):
        texts = [line[9:] for line in marked]
        first, second = [at for at, text in enumerate(texts) if text.startswith(kind)][:2]
        texts[first], texts[second] = change(texts[first], texts[second])
        chain = 0
        return [f"{(chain := zlib.crc32(text.encode(), chain)):08x} {text}" for text in texts]

    return lambda folder: rewrite(folder / "record.1", forge)


def in_file(name, change):
    return lambda folder: rewrite(folder / name, change)


def with_event(**event):
    event = dict(time=2e9, rank=1, epoch=999, machine="nowhere", pid=1, checkpoint=10**6, holders=["a", "b"]) | event
    return in_file("events", lambda events: events + [json.dumps(event)])


def with_follower(*taps):
    """Rank 1 does three late rounds, and moves to a process that taps so."""

    def forge(folder):
        with_event(event="moved", epoch=998, pid=-1)(folder)
        with_event(event="moved", pid=-2)(folder)
        rewrite(folder / "tap", lambda old: [*old, *(f"1 a 1 -1 {999990 + late} 0" for late in range(3)), *taps])

    return forge


def with_loud_follower(folder):
    """It has tapped, and there are epochs to spare."""
    with_event(event="unfollowed", follower_pid=-1)(folder)
    rewrite(folder / "tap", lambda taps: [*taps, "1 a 1 -1 0 0"])


def with_process(event):
    """Rank 1 runs late, saves twice, and then begins again at round 5."""

    def forge(folder):
        with_event(event="moved", epoch=998, pid=-1)(folder)
        with_event(event="saved", epoch=998, checkpoint=10**6 - 1)(folder)
        with_event(event="saved", epoch=998)(folder)
        with_event(event=event, pid=-2)(folder)
        rewrite(folder / "tap", lambda taps: taps + ["1 a 1 -1 999999 0", "2 a 1 -2 5 0"])

    return forge


def with_unwatched_survivor(folder):
    """Another machine is destroyed while there is no launcher, and then rank 1 is restored."""
    (folder / "unwatched").write_text("2e9 2e9 elsewhere\n")
    with_event(event="accepted")(folder)
    with_event(event="restored")(folder)


def with_survivor_found_again(folder):
    """Rank 1 is restored while there is no launcher, and again without cause straight after its first tap."""
    with_event(event="moved", epoch=998, machine="gone")(folder)
    (folder / "unwatched").write_text("2e9 2e9 gone@a\n")
    with_event(event="accepted")(folder)
    rewrite(folder / "tap", lambda taps: taps + [f"{2e9 + 1} a 1 -1 999999 0"])
    with_event(event="restored", time=2e9 + 1.001)(folder)


def with_rollback(consent, *before):
    """Every rank is taken back after those events, with a consent at that time, if any."""

    def forge(folder):
        (folder / "consents").write_text(f"{consent}\n" if consent else "")
        for event in before:
            with_event(event=event)(folder)
        with_event(event="warning", message="every rank goes back: the holders of rank 1 were lost")(folder)
        with_event(event="restored")(folder)

    return forge


def with_needless_halt(folder):
    (folder / "unattended").write_text("0 inf\n")
    (folder / "consents").write_text("2e9\n")


def with_outage(folder):
    begin = float(next(lines(folder / "tap")).split()[0])
    (folder / "outages").write_text(f"{begin - 16} {begin + 1}\n")


FORGERIES = [
    ("completion", in_file("code", lambda _: ["1"])),
    ("history", in_file("record.1", lambda record: record[:9] + record[10:])),
    ("clocks", in_record("T", lambda a, b: (b, a))),
    ("identity", in_record("I", lambda a, b: ("I 0 elsewhere 0", b))),
    ("1 same bytes", in_file("field.1", lambda _: ["0 0"])),
    ("1 same bytes", in_file("stdout", lambda out: out + ["result 0 0"])),
    ("1 sums", in_record("A", lambda a, b: (b, a))),
    ("1 stdout", in_file("stdout", lambda out: out + [next(line for line in out if line.startswith("say"))])),
    ("1 shared", in_file("shared", lambda shared: shared[1:])),
    ("2 messages", in_record("R 0 10", lambda a, b: (b, a))),
    ("2 messages", in_record("R 0 10", lambda a, b: (a, "O 0"))),
    ("3 holders", with_event(event="saved", holders=["a"])),
    ("3 numbers", with_event(event="saved", checkpoint=1)),
    ("3 too far back", with_event(event="restored", checkpoint=1)),
    ("3 survivor", with_event(event="restored")),
    ("3 survivor", with_unwatched_survivor),
    ("3 survivor", with_survivor_found_again),
    ("3 survivor", with_rollback(2e9 - 1, "saved")),
    ("3 survivor", with_rollback(None, "saved", "moved")),
    ("3 survivor", with_rollback(2e9 - 1, "saved", "saved", "saved", "moved")),
    ("3 needless halt", with_needless_halt),
    ("3 rollback", in_file("tap", lambda taps: taps + taps[:1])),
    ("3 unannounced", in_file("tap", lambda taps: taps + [f"1 a 1 {-pid} 0 0" for pid in range(999)])),
    ("3 unannounced", with_loud_follower),
    ("3 move", with_process("moved")),
    ("3 move", with_follower(f"{2e9 + 0.001} a 1 -2 999991 0")),
    ("3 move", with_follower("2 a 1 -2 999992 1")),
    ("3 move", with_follower("2 a 1 -2 999992 0")),
    ("3 stale image", with_process("restored")),
    ("4 fenced", with_event(event="saved", epoch=-1)),
    ("4 history", in_record("O", lambda a, b: (a + "0", b))),
    ("5 says so", with_outage),
    ("5 stands still", with_outage),
]


def doubt(good):
    forged, missed = good.with_suffix(".forged"), []
    for rule, forge in FORGERIES:
        shutil.copytree(good, forged)
        forge(forged)
        if rule not in {promise for promise, _ in Check(forged, good).broken}:
            missed.append(rule)
        shutil.rmtree(forged)
    print(f"{len(FORGERIES) - len(missed)} of {len(FORGERIES)} forgeries were noticed", *missed, sep="; missed ")
    return not missed
