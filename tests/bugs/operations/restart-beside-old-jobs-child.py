#!/usr/bin/env python3
# Bug A104.
"""A job is restarted on another pool, and a child of the old one then writes to the files that it has open. That must not show in them."""
import os
import signal

from desk import PRELUDE, Missed, main, need

SOURCE = PRELUDE + r'''
#include <signal.h>
static void model(char **argv) {
    await("go");
    int is_old = access("end", F_OK), lent = open("lent", O_WRONLY | O_APPEND);
    if (!fork()) {
        int files[] = {open("idle", O_WRONLY | O_APPEND), open("appended", O_WRONLY | O_APPEND), open("updated", O_WRONLY), lent};
        for (int i = 1; i < 4; i++) write(files[i], "1", 1);
        sigset_t set;
        sigemptyset(&set), sigaddset(&set, SIGWINCH), sigprocmask(SIG_BLOCK, &set, NULL);
        if (is_old) for (put("child", get("/proc/self/stat")); sigwaitinfo(&set, NULL) < 0;) {}
        for (int i = 0; i < 4; i++) write(files[i], is_old ? "x" : "2", 1);
        _exit(0);
    }
    wait(NULL);
}
'''
EXPECTED = {"idle": "02", "appended": "012", "updated": "12", "lent": "012"}


def scenario(desk):
    pool, archive, child = desk.found(3), desk.root / "archive", desk.work / "child"
    for name in EXPECTED:
        (desk.work / name).write_text("0")
    job = desk.start("run", pool, "-n", 1, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.until("the child", lambda: child.exists() and child.read_text())
    pid = int(child.read_text())
    if pid not in desk.family(desk.agents.values()):
        raise Missed(f"{pid} is not the child")
    job.stop(signal.SIGTERM)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait(120) != 0:
        raise Missed(again.said())
    os.kill(pid, signal.SIGWINCH)
    need("the child's end", lambda: not os.path.exists(f"/proc/{pid}/cwd"))
    found = {name: (desk.work / name).read_text() for name in EXPECTED}
    return found == EXPECTED, f"code 0, and the files have {found}"


main(scenario)
