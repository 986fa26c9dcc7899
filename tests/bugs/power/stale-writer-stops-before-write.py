#!/usr/bin/env -S python3 -B
# Bug L17. Expected to fail.
"""As stale-writer-never-fenced.py, but the rank stands still after its look at the clock, as it enters a direct write.

That takes HOLDFAST_DIRECT_WRITES, which is off by default for this reason."""
import os
import signal
import subprocess
import powercut as pc


def test(lab):
    program, data, trace = lab.compile("bulk.c"), lab.job / "data", lab.folder / "trace"
    lab.start_pool(4, slots=1, disks=False, beside=True)
    first = lab.run("--checkpoint-every", "1s", "--min-machines", "4", "-n", "3", program, "a", "100", "new")
    lab.wait_event("saved", rank=2)
    rank = lab.events("started", rank=2)[0]
    tracer = subprocess.Popen(["strace", "-o", trace, "-P", data, "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=12s:when=1",
                               "-p", str(rank["pid"])], stderr=subprocess.PIPE)
    try:
        tracer.stderr.readline()
        (lab.job / "go").touch()
        pc.wait_for("a direct write", lambda: b"pwrite64" in pc.read(trace), 20)
        os.kill(lab.machine(rank["machine"]).agent.pid, signal.SIGSTOP)
        first.process.kill(), first.wait(20)
        lab.env["HOLDFAST_STATE_DIR"] = str(lab.folder / "elsewhere")
        if lab.ask("cancel", "1").returncode or b"DELAYED" in pc.read(trace):
            raise pc.CannotRun("the job was not cancelled in time")
        data.write_bytes(b"")
        pc.poll(lambda: b"DELAYED" in pc.read(trace), 15)
    finally:
        tracer.kill(), tracer.wait()
    stale = pc.read(data).count(b"a")
    return stale == 0, f"{stale} bytes of the cancelled job's appeared in the file"


pc.main(test)
