#!/usr/bin/env python3
# Bug A180.
"""The job cannot see the launcher's records (operating.md, P1). For a user other than root, they make `tar`, `find` and `du` fail."""
import os
import sys

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (!rank) put("result", 1), system("for tool in 'find . -name result' 'du -s .' 'tar -cf - .'; do $tool >/dev/null; echo $?; done");
}
'''


def scenario(desk):
    job = desk.start("run", *([] if CONTROL else [desk.found()]), "-n", 2, desk.build("model", SOURCE))
    if job.wait() != 0:
        raise Missed(job.said())
    return job.text() == "0\n0\n0\n", f"the tools' codes are {job.text().split()}"


if os.geteuid() == 0 and "--root" not in sys.argv:
    os.setgroups([]), os.setgid(4241), os.setuid(4241)
main(scenario)
