#!/usr/bin/env python3
# Bug E100.
"""A script must get what its program has not read of a pipe."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = """char piece[1000];
    for (long left = atol(argv[1]), got; left > 0; left -= got)
        if ((got = read(0, piece, left < 1000 ? left : 1000)) < 1) abort();
"""
LONG = "".join(f"{number}\n" for number in range(1, 400001))


def test(folder):
    program, wrong = model(folder, BODY), []
    (deck := folder / "deck").write_text(LONG)
    with deck.open() as file, subprocess.Popen(["seq", "3"], stdout=subprocess.PIPE) as pipe, \
            subprocess.Popen(["cat", deck], stdout=subprocess.PIPE) as long:
        cases = [("seq 3 |", subprocess.DEVNULL, 2, "2\n3\n"), ("cat ../deck |", subprocess.DEVNULL, 300001, LONG[300001:]),
                 ("", file, 2, LONG[2:]), ("mkfifo fifo; cat ../deck > fifo & exec < fifo;", subprocess.DEVNULL, 300001, LONG[300001:])]
        if sys.argv[1:] == ["piped-job"]:
            cases = [("", pipe.stdout, 2, "2\n3\n"), ("", long.stdout, 300001, LONG[300001:])]
        for index, (source, stdin, length, rest) in enumerate(cases):
            cwd = fresh(folder, f"run{index}")
            job = Job(cwd, "-n", 1, script(cwd, f"{source} {{ {program} {length}; cat; }}"), stdin=stdin)
            if (job.wait(), job.stdout) != (0, rest):
                wrong.append(f"case {index}: code {job.process.poll()}, {len(job.stdout)} bytes for {len(rest)}, {job.stderr[-300:]!r}")
    return not wrong, "; ".join(wrong) or "each script got the rest"


main(test)
