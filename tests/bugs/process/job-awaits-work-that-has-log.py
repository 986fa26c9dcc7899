#!/usr/bin/env -S python3 -B
# Bug E42.
"""A job waits for what a command has left running with its rank's log, but not for a server that has let go of that."""
from harness import Job, Pool, fresh, main
from short_models import model, script

BODY = """system("(until [ -e go ]; do sleep .02; done; echo result) &");
    system("(while [ -e job.sh ]; do sleep .1; done) > /dev/null 2>&1 &"), puts("end");
"""


def test(folder):
    program, found = model(folder, BODY), []
    for name, pool in ("local", None), ("named", Pool(folder, 1, 1)):
        job = Job(cwd := fresh(folder, name), "-n", 1, script(cwd, f"exec {program} > log 2>&1"), pool=pool)
        job.until("the job waits", lambda job=job: "waiting for a command" in job.stderr)
        (cwd / "go").touch()
        found.append((job.wait(), (cwd / "log").read_text()))
    return found == [(0, "end\nresult\n")] * 2, f"the codes and the logs are {found}"


main(test)
