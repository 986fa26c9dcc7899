#!/usr/bin/env python3
# Bug E90.
"""Once a rank with a script executes a tool, no other thread may crash it."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import Cue, model, script

BEFORE = """#include <pthread.h>
void *watchdog(void *cue) { await_end(cue), abort(); }
"""
BODY = """MPI_Finalize();
    pthread_t thread;
    pthread_create(&thread, NULL, watchdog, argv[1]);
    execl("/bin/sh", "sh", "-c", "touch begun; until [ -e go ]; do sleep .05; done; echo done", NULL);
"""


def is_parked(threads):
    """Whether one is in `pause`, where the watchdog does not wait by itself."""
    try:
        return any(call.read_text().startswith("34 ") for call in threads.glob("*/syscall"))
    except OSError:
        return False


def test(folder):
    cwd, cue = fresh(folder, "run"), Cue()
    job = Job(cwd, "-n", 1, "--protect", "none", script(cwd, f"{model(folder, BODY, BEFORE)} {cue.pid}"))
    job.until("the tool", (cwd / "begun").exists)
    cue.give()
    threads = Path(f"/proc/{job.where(0)['pid']}/task")
    wait_for("the abort", lambda: job.process.poll() is not None or is_parked(threads))
    (cwd / "go").touch()
    return (job.wait(), job.stdout) == (0, "done\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
