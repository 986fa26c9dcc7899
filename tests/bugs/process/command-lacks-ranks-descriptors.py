#!/usr/bin/env python3
# Bug E44.
"""A command must inherit the descriptors that its rank has from a script."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BEFORE = """void line(int from) { char text[2]; write(1, text, read(from, text, 2)); }"""
BODY = """for (char **step = argv + 1; *step; step++)
        if (strlen(*step) == 1) line(atoi(*step));
        else if (system(*step)) abort();
"""
# The program's steps and redirections, and the job's output.
CASES = [("'cat /dev/fd/7' 7< <(echo 42)", "42\n"),
         ("7 'read x <&7; echo x$x' 7 'cat /dev/fd/63' 7< <(seq 3) 63< <(echo 4)", "1\nx2\n3\n4\n"),
         ("'seq 200000 >&3' 3> >(cat)", "".join(f"{number + 1}\n" for number in range(200000))),
         ("0 'wc -l' 0 < <(seq 1000000)", "1\n999999\n")]
if sys.argv[1:] == ["file"]:
    CASES = [("'echo 42 >&3' 3> log; cat log", "42\n")]


def test(folder):
    program, wrong = model(folder, BODY, BEFORE), []
    for index, (words, output) in enumerate(CASES):
        job = Job(cwd := fresh(folder, f"run{index}"), "-n", 1, script(cwd, f"{program} {words}"))
        if (job.wait(), job.stdout) != (0, output):
            wrong.append(f"case {index}: code {job.process.poll()} and {job.stdout[-40:]!r}")
    return not wrong, "; ".join(wrong) or "each command had them"


main(test)
