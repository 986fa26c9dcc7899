#!/usr/bin/env python3
# Bug A200.
"""A job has no launcher, and its child has a log open on a healthy machine. Another job in that pool must be able to append."""
import signal

from desk import PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { fork() ? wait(NULL) : execl("/bin/sh", "sh", "-c", argv[1], NULL); }'


def scenario(desk):
    pool, program, log = desk.found(3), desk.build("model", SOURCE), desk.work / "log"
    first = desk.start("run", pool, "-n", 1, program, "exec >> log; echo a; while [ ! -e go ]; do sleep 0.1; done; echo c")
    first.until("its line", lambda: log.exists() and log.read_text())
    first.stop(signal.SIGTERM)
    second = desk.start("run", pool, "-n", 1, program, "echo b >> log")
    second.wait()
    (desk.work / "go").touch()
    found = second.code(), desk.start("attach", pool, 1).wait(), log.read_text()
    return found == (0, 0, "a\nb\nc\n"), f"the codes and the log: {found}; {second.said(1)}"


main(scenario)
