#!/usr/bin/env python3
# Bug E41.
"""A rank, its children and its commands share their position in an input, whether or not the rank has collected those, and in a replay."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BEFORE = r"""
int own(void) { char line[3] = ""; return read(0, line, 2), atoi(line); }
int told(FILE *child) { int line = 0; return fscanf(child, "%d", &line), line; }
volatile int has_ended;
void reap(int number) { wait(0), has_ended = 1; }
"""
BODY = r"""
    int order[2];
    pipe(order), dup2(order[0], 8);
    FILE *child = popen("for turn in 1 2 3; do read go <&8; read line; echo $line; done", "r");
    write(order[1], "\n", 1), printf("%d ", told(child)), printf("%d ", own());
    write(order[1], "\n", 1), printf("%d ", told(child)), fflush(stdout), system("read line; printf '%s ' $line");
    write(order[1], "\n", 1), printf("%d ", told(child)), printf("%d ", own()), pclose(child);
    close(order[0]), close(order[1]), close(8), put("holding", ""), await("go");
    signal(SIGCHLD, reap);
    if (!fork()) _exit(own());
    while (!has_ended) usleep(1000);
    printf("%d", own());
"""


def test(folder):
    program, found = model(folder, BODY, BEFORE), []
    for name, text in ("file", f"seq 9 > deck; {program} < deck"), ("pipe", f"{program} <<< $(seq 9)"):
        job = Job(cwd := fresh(folder, name), "-n", 1, script(cwd, text))
        job.until("it holds", (cwd / "holding").exists)
        job.kill_rank(0)
        (cwd / "go").touch()
        found.append((job.wait(), job.stdout))
    return found == [(0, "1 2 3 4 5 6 8")] * 2, f"the codes and lines are {found}"


main(test)
