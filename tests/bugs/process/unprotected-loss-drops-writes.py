#!/usr/bin/env python3
# Bug E1.
"""A loss ends a job under `--protect none` while a survivor's writes wait for those of the lost rank. They must still be made."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import Cue, model

BODY = r"""
    int file = rank ? open("log", O_WRONLY | O_CREAT | O_APPEND, 0644) : 0;
    if (rank) write(file, "first\n", 6);
    barrier();
    if (rank) pause();
    char text[16];
    file = open("log", O_WRONLY | O_APPEND);
    put("opened", ""), await_end(argv[1]);
    for (int line = 0; line < 10000; line++) write(file, text, sprintf(text, "%d\n", line));
    puts("written"), fflush(stdout), pause();
"""


def test(folder):
    pool, cwd, cue = Pool(folder, 3, 1), fresh(folder, "run"), Cue()
    job = Job(cwd, "-n", 2, "--protect", "none", model(folder, BODY), cue.pid, pool=pool)
    job.until("both have the file open", (cwd / "opened").exists)
    os.killpg(pool.agents[job.where(1)["machine"]].pid, signal.SIGSTOP)
    cue.give()
    code, lines = job.wait(120), (cwd / "log").read_text().split()
    # On a very slow host the loss may come first.
    is_whole = "written" not in job.stdout or lines == ["first", *map(str, range(10000))]
    return code == 1 and is_whole, f"code {code}, {job.stdout!r} and {len(lines)} lines"


main(test)
