#!/usr/bin/env -S python3 -B
# Bug L17.
"""A launcher waits for room on its disk, and is cut off from the pool. The job is cancelled from a computer that has neither its
directory nor the user's records. Then the user empties the file, and there is room."""
import subprocess
import powercut as pc


def test(lab):
    program, data, trace = lab.compile("flood.c"), lab.job / "data", lab.folder / "trace"
    lab.start_pool(3, slots=1, disks=False)
    launcher = lab.run("-n", "1", program, 5000000, "data")
    pc.wait_for("the writes", lambda: data.exists() and data.stat().st_size > 0)
    tracer = subprocess.Popen(["strace", "-f", "-o", trace, "-P", data, "-e", "trace=pwrite64,write", "-e", "inject=pwrite64,write:error=ENOSPC",
                               "-p", str(launcher.process.pid)], stderr=subprocess.DEVNULL)
    try:
        pc.wait_for("a write that finds no room", lambda: b"INJECTED" in pc.read(trace))
        lab.desk.unplug()
        hiding = ["sh", "-c", f'mount -t tmpfs none {lab.job} && exec "$@"', "sh"]
        cancel = lab.machines[0].spawn([*hiding, lab.holdfast, "cancel", "--pool", lab.pool, "1"], env={"HOLDFAST_STATE_DIR": str(lab.job)})
        if cancel.wait():
            raise pc.CannotRun("the job was not cancelled")
        data.write_bytes(b"")
    finally:
        tracer.terminate(), tracer.wait()
    pc.poll(lambda: data.stat().st_size, 0.6)
    stale = len(pc.read(data).replace(b"\0", b""))
    return stale == 0, f"{stale} bytes of the cancelled job's appeared in the file"


pc.main(test)
