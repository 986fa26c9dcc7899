#!/usr/bin/env -S python3 -B
# Bug E42.
"""A rank writes its logs beside what its command has left running without waiting for the launcher, and each line is there once."""
import signal
from pathlib import Path

from harness import Job, Pool, fresh, main, wait_for
from short_models import Cue, model, script

BODY = r"""FILE *other = fopen("other", "w");
    // The first such call asks the launcher.
    getpgid(atoi(argv[1]));
    system("(until [ -e go ]; do sleep .02; done; eval \"$TOOL\"; touch done) &");
    void lines(int from, int to) { for (int at = from; at < to; at++) printf("%d\n", at), fprintf(other, "%d\n", at), fflush(NULL); }
    lines(0, 3), prctl(PR_SET_NAME, "begun"), await_end(argv[1]);
    lines(3, 500), prctl(PR_SET_NAME, "through"), await_end(argv[2]);
    lines(500, 600), await("end"), lines(600, 700);
"""
LINES = [f"{number}\n" for number in range(700)]


def begin(folder, pool, name, tool):
    """Returns once the tool has run, after the first 500 lines."""
    cwd, cues = fresh(folder, name), (Cue(), Cue())
    program = model(folder, BODY, "#include <sys/prctl.h>", name)
    job = Job(cwd, "-n", 1, script(cwd, f"exec {program} {cues[0].pid} {cues[1].pid} > log"), pool=pool, env={"TOOL": tool})
    stage = Path(f"/proc/{job.where(0)['pid']}/comm").read_text
    job.until("the first lines", lambda: stage() == "begun\n")
    job.process.send_signal(signal.SIGSTOP)
    try:
        cues[0].give()
        wait_for("lines without a launcher", lambda: stage() == "through\n")
    finally:
        job.process.send_signal(signal.SIGCONT)
    job.until("the lines are there", lambda: (cwd / "log").read_text().endswith(LINES[499]))
    (cwd / "go").touch()
    job.until("the tool has ended", lambda: (cwd / "done").exists() and not list(cwd.rglob("*.left")))
    cues[1].give()
    return job


def test(folder):
    pool = Pool(folder, 1, 1)
    job = begin(folder, pool, "prints", "echo tool")
    job.until("more lines", lambda: (job.cwd / "log").read_text().endswith(LINES[599]))
    job.attach(pool)
    job.kill_rank(0)
    (job.cwd / "end").touch()
    found = job.wait(), (job.cwd / "log").read_text(), (job.cwd / "other").read_text()
    if found != (0, "".join([*LINES[:500], "tool\n", *LINES[500:]]), "".join(LINES)):
        return False, f"code {found[0]}, with {len(found[1])} and {len(found[2])} bytes: {job.last_words()}"
    job = begin(folder, pool, "rewinds", "perl -e 'sysseek STDOUT, 0, 0'")
    (job.cwd / "end").touch()
    return job.wait() == 1 and "has sought back in" in job.stderr, f"after a tool's seek: {job.last_words()}"


main(test)
