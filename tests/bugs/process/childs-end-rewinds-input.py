#!/usr/bin/env python3
# Bug E92.
"""A child and then a command read a script's input while another child lives. Its end does not take the rank back."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

START = """pid_t start(const char *command) {
    pid_t child = vfork();
    if (!child) execlp("sh", "sh", "-c", command, NULL), _exit(127);
    return child;
}
"""
BODY = """char line[3] = "";
    pid_t idle = start("sleep 1");
    waitpid(start("read x; echo $x"), NULL, 0);
    system("read x; echo $x");
    waitpid(idle, NULL, 0);
    read(0, line, 2);
    fputs(line, stdout);
"""


def test(folder):
    program, cwd = model(folder, BODY, START), fresh(folder, "run")
    (cwd / "deck").write_text("1\n2\n3\n4\n")
    job = Job(cwd, "-n", 1, script(cwd, f"{program} < deck"))
    code = job.wait()
    return (code, sorted(job.stdout.split())) == (0, ["1", "2", "3"]), f"code {code} and {job.stdout!r}: {job.last_words()}"


main(test)
