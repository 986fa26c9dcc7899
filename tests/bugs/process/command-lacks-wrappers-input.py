#!/usr/bin/env python3
# Bug E104.
"""A command must read what a wrapper has given its rank as stdin, and the rank must go on after that."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

WRAPPER = "import subprocess, sys; subprocess.run(sys.argv[1:], {}, check=True)"
BEFORE = "#include <pthread.h>\nvoid *run(void *command) { return system(command), NULL; }"
BODY = """pthread_t thread;
    if (*argv[1] == '&') pthread_create(&thread, NULL, run, argv[1] + 1), pthread_join(thread, NULL);
    else run(argv[1]);
    for (int byte; (byte = getchar()) >= 0;) printf("[%c]", byte);"""
CASES = [("input=b'42'", "cat", "42"), (r"input=b'1\n2'", "read x; echo $x", "1\n[2]"), ("stdin=subprocess.DEVNULL", "cat", ""),
         ("stdin=None", "cat", "the job's"), ("input=b'42'", "&cat", "42")]


def test(folder):
    program, wrong = model(folder, BODY, BEFORE), []
    (deck := folder / "deck").write_text("the job's")
    for index, (option, command, output) in enumerate(CASES):
        with deck.open() as stdin:
            job = Job(fresh(folder, f"run{index}"), "-n", 1, sys.executable, "-c", WRAPPER.format(option), program, command, stdin=stdin)
        if (job.wait(), job.stdout) != (0, output):
            wrong.append(f"with {option}, code {job.process.poll()} and {job.stdout!r}")
    return not wrong, "; ".join(wrong) or "each command had its rank's input"


main(test)
