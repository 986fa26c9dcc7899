#!/usr/bin/env python3
# Bug A109.
"""A paused machine's child has left its rank's process group, and is about to empty a file. Its job is cancelled, and the
user writes that file. When the machine wakes, the child must not open it."""
import signal

from desk import PRELUDE, main, need

SOURCE = PRELUDE + r"""
#include <signal.h>
static void model(char **argv) {
    if (!rank && !fork()) for (setsid(), put("daemon", get("/proc/self/stat")), raise(SIGSTOP);;) close(creat("series", 0644));
    wait(NULL);
}
"""


def scenario(desk):
    pool, series, daemon = desk.found(4), desk.work / "series", desk.work / "daemon"
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE))
    job.until("the child", lambda: daemon.exists() and daemon.read_text())
    status = desk.root / f"/proc/{int(daemon.read_text())}/status"
    need("its stop", lambda: "stopped" in status.read_text())
    machine = next(it for it in desk.agents.values() if int(daemon.read_text()) in desk.family([it]))
    desk.signal_all([machine], signal.SIGSTOP)
    desk.ask("cancel", pool, 1)
    series.write_text("new")
    desk.signal_all([machine], signal.SIGCONT)
    need("the child's end", lambda: not status.with_name("cwd").exists())
    return series.read_text() == "new", f"the file has {series.read_text()!r}"


main(scenario)
