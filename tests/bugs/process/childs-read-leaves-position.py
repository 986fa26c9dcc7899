#!/usr/bin/env python3
# Bug E41.
"""A rank and its children share their position in a file that they only read, also in a replay."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BEFORE = 'long next(void) { FILE *child = popen("read line; echo $line", "r"); long line = sum(child); return pclose(child), line; }'
BODY = r"""
    char own[3] = "";
    printf("%ld ", next()), printf("%ld ", next()), read(0, own, 2), printf("%d ", atoi(own));
    FILE *one = (lseek(0, 0, SEEK_SET), popen("cat", "r"));
    printf("%ld ", sum(one)), lseek(0, 0, SEEK_SET), printf("%ld ", next()), pclose(one);
    dup2(open("deck", O_RDONLY), 7), pclose(popen("read line <&7; read line <&7", "r"));
    put("holding", ""), await("go"), printf("%ld %ld", sum(stdin), sum(fdopen(7, "r")));
"""


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"seq 4 > deck; {model(folder, BODY, BEFORE)} < deck"))
    job.until("it holds", (cwd / "holding").exists)
    job.kill_rank(0)
    (cwd / "go").touch()
    return (job.wait(), job.stdout) == (0, "1 2 3 10 1 9 7"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
