#!/usr/bin/env python3
# Bug X12.
"""Two jobs in two directories, neither of which may write in the other's. One must not read the other's records."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    pool, other = lab.pool(token=lab.token()), lab.folder("home/other")
    lab.file("home/.ssh/licence", "licence-" + lab.canary, 0o600)
    first = lab.start("run", *pool, "-n", 1, "--archive", lab.home / "archive", "--allow-read", lab.home / ".ssh/licence",
                      lab.probe, "read", lab.home / ".ssh/licence", "write", "running", "x", "await", "stop",
                      cwd=other, env={"API_KEY": "key-" + lab.canary})
    need(until((other / "running").exists, 30), "the first job did not start: " + first.text()[-300:])
    time.sleep(1)
    search = f"grep -rhoa -e 'key-canary-[0-9a-f]*' -e 'licence-canary-[0-9a-f]*' {other}/.holdfast-* | sort -u"
    control = lab.run("run", *pool, "-n", 1, lab.probe, "system", search, cwd=other)
    need("system: status" in control and lab.canary not in control, "the control went wrong: " + control[-300:])
    text = lab.run("run", *pool, "-n", 1, lab.probe, "system", search, "read", next(other.glob(".holdfast-undo-*/owner")))
    return (["a job read another's environment from its undo log"] * ("key-" + lab.canary in text)
            + ["and, from its records, a private file that only the other was allowed"] * ("licence-" + lab.canary in text)
            + ["fopen() reaches them too"] * ("/owner: done" in text))


main(test, "a job cannot read another's records")
