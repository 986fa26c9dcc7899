#!/usr/bin/env python3
# Bug A109.
"""A paused machine's child has many outputs open, and its job is cancelled. However a next job writes one, the woken child
changes nothing, or else that job stops before it writes. With "none" the old job is unprotected, and has lost its launcher."""
import os
import signal
import sys
from pathlib import Path

from desk import PRELUDE, Missed, main, need

OLD = PRELUDE + r"""
#include <signal.h>
static void model(char **argv) {
    if (!rank && !fork()) {
        int files[32], count = 0;
        for (; argv[count + 1]; count++) write(files[count] = open(argv[count + 1], O_WRONLY | O_CREAT, 0644), "old\n", 4);
        raise(SIGSTOP);
        while (count--) pwrite(files[count], "BAD\n", 4, 0);
        _exit(0);
    }
    wait(NULL);
}
"""
NEW = PRELUDE + r"""
static void model(char **argv) {
    if (rank) return;
    if (!strcmp(argv[1], "system")) system(argv[2]);
    else if (!strcmp(argv[1], "child")) fork() ? wait(NULL) : execl("/bin/sh", "sh", "-c", argv[2], NULL);
    else { FILE *file = fopen(argv[2], argv[1]); fputs("new\n", file), fclose(file); }
}
"""
EXPECTED = {"emptied": "new\n", "updated": "new\n", "appended": "old\nnew\n", "command": "new\n", "child": "new\n", "afar": "new\n",
            "homeless": "new\n", "renamed": "new\n"}


def state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
    except OSError:
        return "Z"


def scenario(desk):
    pool, work, new = desk.found(4), desk.work, desk.build("new", NEW)
    protection = ("--protect", "none") if "none" in sys.argv else ()
    job = desk.start("run", pool, "-n", 2, *protection, desk.build("old", OLD), "last", *list(EXPECTED)[:-1], "first-name", "shared")
    job.until("the child", lambda: any(state(it) == "T" for it in desk.family(desk.agents.values())))
    child = next(it for it in desk.family(desk.agents.values()) if state(it) == "T")
    machine = next(it for it in desk.agents.values() if child in desk.family([it]))
    (work / "first-name").rename(work / "renamed")
    if protection:
        job.stop(signal.SIGKILL)
    desk.signal_all([machine], signal.SIGSTOP)
    cancel = desk.ask("cancel", pool, 1)
    if cancel.returncode != 1 or "renamed" not in cancel.stderr:
        return False, f"cancel gave {cancel.returncode}: {cancel.stderr}"
    (desk.root / "other").mkdir()
    with open(work / "shared", "a"):
        refused = desk.start("run", "-n", 1, new, "a", "shared")
        if refused.wait() != 1 or (work / "shared").read_text() != "old\n":
            return False, f"beside another writer the code was {refused.code()}: {refused.said()}"
    for words, how in [((pool, new, "w", "emptied"), {}), ((new, "r+", "updated"), {}), (("--archive", desk.root / "sets", new, "a", "appended"), {}),
                       (("--tmp", "shared", new, "system", "echo new > command"), {}), ((new, "child", "echo new > child"), {}),
                       (("--allow-write", work, new, "w", work / "afar"), {"cwd": desk.root / "other"}),
                       ((new, "w", "homeless"), {"env": {"HOLDFAST_STATE_DIR": str(desk.root / "state")}}), ((new, "w", "renamed"), {})]:
        if desk.start("run", "-n", 1, *words, **how).wait() != 0:
            return False, f"{words} has failed: {desk.launchers[-1].said()}"
    if state(child) != "T":
        raise Missed("the child has ended too early")
    os.kill(child, signal.SIGCONT)
    need("the child's writes", lambda: (work / "shared").read_text() == "BAD\n" and (work / "last").read_text() == "BAD\n")
    found = {name: (work / name).read_text() for name in EXPECTED}
    return found == EXPECTED, f"the files have {found}"


main(scenario)
