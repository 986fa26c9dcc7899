#!/usr/bin/env python3
# Bug L690.
"""The launcher's syncs for a set take longer than the time between two checkpoints. The job must be archived all the same,
and that set must restart."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    cwd, archive, trace = fresh(folder, "run"), folder / "archive", folder / "trace"
    (cwd / "hold").touch()
    program = compile_cases(folder, '-DAPPENDS="printf 1 >> steps"')
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "700ms", "--archive", archive, "--archive-every", "1s", program, "command")
    job.until_event("started")
    # Only its first thread is traced.
    tracer = subprocess.Popen(["strace", "-o", trace, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=200ms",
                               "-p", str(job.process.pid)], stderr=subprocess.PIPE)
    cleanups.append(lambda: (tracer.terminate(), tracer.wait()))
    tracer.stderr.readline()
    earlier = max([int(log.stem) for log in cwd.glob(".holdfast-undo-*/[0-9]*")], default=0)
    is_archived = lambda: any(it["generation"] > earlier for it in job.events("archived"))
    job.until("a set", lambda: is_archived() or job.stderr.count("was not archived") >= 12, 120)
    cleanups.pop()(), stop(job.process)
    if not is_archived():
        return False, f"nothing was archived: {job.last_words()}"
    (cwd / "hold").unlink()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    return again.returncode == 0 and (cwd / "steps").read_text() == "1", f"the restart's code is {again.returncode}"


main(test)
