#!/usr/bin/env python3
# Bug E10.
"""The job's disk is full for a while. That must cost a rank's child only time, and likewise a command that has replaced its `LD_PRELOAD`."""
import sys

sys.dont_write_bytecode = True
from full_disk import full_disk
from harness import *
from short_models import model

WRITER = "seq 100000 > disk/result"
WAYS = {
    "child": f'pclose(popen("{WRITER}", "r"));',
    "bare": f'pclose(popen("env -i {WRITER}", "r"));',
    "copy": 'pclose(popen("seq 100000 > source; cp source disk/result", "r"));',
    "forked": r"""if (!fork()) {
        FILE *file = fopen("disk/result", "w");
        for (int line = 1; line <= 100000; line++) fprintf(file, "%d\n", line);
        _exit(fclose(file));
    }
    wait(0);""",
    "command": f'system("LD_PRELOAD=libm.so.6 {WRITER}");',
}


def in_jobs_directory(folder):
    job = Job(cwd := full_disk(folder, "run"), "-n", 1, model(folder, 'pclose(popen("touch begun; seq 42 42 > result", "r"));'))
    job.until("the child", (cwd / "begun").exists)
    job.wait(2)
    (cwd / "filler").unlink()
    return job.wait(), (cwd / "result").read_text()


def test(folder):
    if (found := in_jobs_directory(folder)) != (0, "42\n"):
        return False, f"with the job's directory on that disk, the code and the file are {found}"
    jobs = {}
    for way, body in WAYS.items():
        full_disk(cwd := fresh(folder, way), "disk")
        jobs[way] = Job(cwd, "-n", 1, model(folder, body, name=way))
    for job in jobs.values():
        wait_for("the pause", lambda job=job: "disk or quota is full" in job.stderr or job.process.poll() is not None, 90)
        (job.cwd / "disk/filler").unlink()
    lines = "".join(f"{it}\n" for it in range(1, 100001))
    wrong = [way for way, job in jobs.items() if (job.wait(), (job.cwd / "disk/result").read_text()) != (0, lines)]
    return not wrong, f"lines are lost by {wrong or 'none'}"


main(test)
