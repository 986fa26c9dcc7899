#!/usr/bin/env python3
# Bug E178.
"""Old and new stdout together are one run's (P45, P21). A command has printed in the background, and ended, long before the set."""
import signal
import sys

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (!rank) system("(sleep 0.3; echo result 42; touch printed) &");
    await("printed"), say("ready"), await("end");
}
'''


def scenario(desk):
    pool, archive = [desk.found()] if "--named" in sys.argv else [], desk.root / "archive"
    job = desk.start("run", *pool, "-n", 2, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "300ms", desk.build("model", SOURCE))
    job.until_printed("ready")
    job.until_archived(3)
    if not CONTROL:
        job.stop(signal.SIGKILL)
        if pool:
            desk.ask("cancel", *pool, 1)
        job = desk.start("restart", *pool, archive)
    (desk.work / "end").touch()
    code, text = job.wait(), "".join(it.text() for it in desk.launchers)
    return code == 0 and text.count("result 42") == 1, f"code {code}, {text!r}"


main(scenario)
