#!/usr/bin/env -S python3 -B
# Bug A44. Expected to fail.
# Needs idle cores, since it asserts a time.
"""A rank appends to two files in turn, every 10 ms. Fewer than half of the appends may cost the launcher a sync.
With --control the job has no archive."""
import subprocess
from pathlib import Path

from desk import CONTROL, PRELUDE, main, need

APPENDS = 200
SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int files[] = {open("even", O_WRONLY | O_CREAT | O_APPEND, 0666), open("odd", O_WRONLY | O_CREAT | O_APPEND, 0666)};
    await("go");
    for (int step = 0; step < atoi(argv[1]); step++) write(files[step % 2], "line\n", 5), usleep(10000);
    close(files[0]), close(files[1]), say("written"), await("end");
}
'''


def scenario(desk):
    options, trace = [] if CONTROL else ["--archive", desk.root / "archive"], desk.root / "trace"
    job = desk.start("run", "-n", 1, "--checkpoint-every", "2s", *options, desk.build("model", SOURCE), APPENDS)
    job.until("a checkpoint", lambda: job.events("saved" if CONTROL else "archived"), 15)
    tracer = desk.agents["strace"] = subprocess.Popen(["strace", "-fqqy", "-o", trace, "-efsync,fdatasync", f"-p{job.process.pid}"])
    need("strace", lambda: "TracerPid:\t0" not in Path(f"/proc/{job.process.pid}/status").read_text(), 5)
    (desk.work / "go").touch()
    job.until("the appends", lambda: "written" in job.text(), 20)
    tracer.terminate(), tracer.wait()
    syncs = trace.read_text().count("sync(")
    return syncs < APPENDS / 2, f"{APPENDS} appends took {syncs} syncs"


main(scenario)
