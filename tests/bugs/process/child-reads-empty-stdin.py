#!/usr/bin/env python3
# Bug E6.
"""A child reads its rank's standard input, and the rank or another child goes on from there, also in a replay."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    FILE *child = popen("read line; echo $line", "r");
    char second[3] = "";
    long first = sum(child);
    pclose(child), read(0, second, 2);
    long rest = sum(child = popen("sort -n", "r"));
    pclose(child), put("holding", ""), await("go");
    printf("%ld %d %ld %ld", first, atoi(second), rest, sum(stdin));
"""


def test(folder):
    program, found = model(folder, BODY), {}
    (deck := folder / "deck").write_text("".join(f"{it}\n" for it in range(1, 50001)))
    for name in ("file", "pipe", "script"):
        cwd = fresh(folder, name)
        command = script(cwd, f"seq 50000 | {program}") if name == "script" else program
        stdin = subprocess.Popen(["cat", deck], stdout=subprocess.PIPE).stdout if name == "pipe" else deck.open()
        job = Job(cwd, "-n", 1, command, stdin=stdin)
        job.until("it holds", (cwd / "holding").exists)
        job.kill_rank(0)
        (cwd / "go").touch()
        found[name] = (job.wait(), job.stdout)
    endless = Job(fresh(folder, "endless"), "-n", 1, program, stdin=subprocess.PIPE)
    is_stopped = endless.wait(30) == 1 and "has read its rank's standard input" in endless.stderr
    is_right = set(found.values()) == {(0, f"1 2 {sum(range(3, 50001))} 0")}
    return is_right and is_stopped, f"the codes and sums are {found}; with a pipe that stays open: {endless.last_words()}"


main(test)
