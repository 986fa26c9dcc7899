#!/usr/bin/env python3
# Bug E8.
"""The signal of a script's `timeout` reaches the program, which handles it, ignores it or dies. The script then goes on."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

HANDLER = "volatile sig_atomic_t asked; void note(int number) { asked++, signal(number, SIG_DFL); }"
BODY = r"""
    if (!strcmp(argv[1], "handles")) signal(SIGTERM, note);
    barrier(), put("running", "");
    while (!strcmp(argv[1], "computes") && !asked) continue;
    while (!strcmp(argv[1], "handles") && !asked) usleep(20000);
    printf("%d\n", asked), fflush(stdout), await("go");
"""
# An alarm makes `timeout` expire.
SCRIPT = """timeout {} & until [ -e running ]; do sleep 0.05; done; kill -ALRM $!; wait $!; echo $?"""


def test(folder):
    program = model(folder, BODY, HANDLER)
    cases = [(f"99 {program} handles", 0, "1 124"), (f"-s HUP 99 nohup {program} ignores", 0, "0 124"),
             (f"99 {program} computes", 143, "124"), (f"-s KILL 99 {program} computes", 137, "137")]
    for index, (words, code, printed) in enumerate(cases):
        cwd = fresh(folder, f"run{index}")
        job = Job(cwd, "-n", 1, script(cwd, SCRIPT.format(words)))
        job.until("the program runs", (cwd / "running").exists)
        if not code and job.wait(2) is None:
            if job.stdout:
                job.kill_rank(0)
            (cwd / "go").touch()
        if (job.wait(20), job.stdout.split()) != (code, printed.split()):
            return False, f"`timeout {words}` gives code {job.process.poll()} and {job.stdout!r}: {job.last_words()}"
    return True, "each signal has its effect, also in a replay"


main(test)
