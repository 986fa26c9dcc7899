#!/usr/bin/env python3
# Bug A50.
"""A job's directory is moved by `tar`, which rounds times, or by `cp -r`, which drops them. `restart` must name just the files that
another program has appended to or replaced, and with `--force` keep all of that program's bytes.
"""
import os
import subprocess

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void add(const char *name) { FILE *f = fopen(name, "a"); fputs("job\n", f), fflush(f), fsync(fileno(f)), fclose(f); }
static void model(char **argv) {
    open("kept.in", O_RDONLY), open("replaced.in", O_RDONLY), open(".", O_RDONLY), say("begun"), await("go");
    if (!rank) add("old.out"), add("own.out"), add("new.out"), add("draft"), rename("draft", "renamed.out"), put("edited.out", 1), add("own.out");
    say("written"), await("end");
}
'''
NAMES = ["kept.in", "replaced.in", "old.out", "own.out", "new.out", "renamed.out", "edited.out"]


def faults(desk, model, copier, expected):
    work = desk.work = desk.root / copier.split()[0]
    work.mkdir()
    for name in NAMES[:3]:
        (work / name).write_text("old\n")
    archive = work.with_suffix(".archive")
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, model)
    job.until_printed("begun")
    job.until("a set", lambda: job.events("archived"))
    (work / "go").touch()
    job.until_printed("written")
    for name in NAMES[4:]:
        with open(work / name, "a") as other:
            other.write(f"theirs in {name}\n")
    os.utime(work / "edited.out", (1, 1))
    job.stop()
    desk.deliver("replaced.in", "new\n")
    subprocess.run(f"mv {work} old && mkdir new && {copier} && rm -rf old && mv new {work}", shell=True, cwd=desk.root, check=True)
    (work / "end").touch()
    refused = desk.start("restart", archive)
    if refused.wait() != 1 or [name for name in NAMES if name in refused.said()] != expected or f"{work}," in refused.said():
        return [f"after {copier}, code {refused.code()}: {refused.said()}"]
    forced = desk.start("restart", "--force", archive)
    if forced.wait() != 0:
        return [f"after {copier}: {forced.said()}"]
    everything = b"".join(it.read_bytes() for it in work.rglob("*") if it.is_file())
    return [f"after {copier}, {name} has lost a line" for name in NAMES[4:] if f"theirs in {name}".encode() not in everything]


def scenario(desk):
    model = desk.build("model", SOURCE)
    wrong = faults(desk, model, "tar c -C old . | tar x -C new", ["replaced.in", "new.out", "renamed.out"])
    wrong += faults(desk, model, "cp -r old/. new", ["replaced.in", "new.out", "renamed.out"])
    return not wrong, "; ".join(wrong) or "only the shared files are named, and no line is lost"


main(scenario)
