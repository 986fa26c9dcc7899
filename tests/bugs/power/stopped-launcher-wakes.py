#!/usr/bin/env -S python3 -B
# Bug L19.
"""The launcher is stopped, as by Ctrl-Z, while a rank writes. The job is cancelled, the user empties the file, and the launcher wakes.
With the argument "elsewhere", it is cancelled from a computer that has neither the job's directory nor the user's records."""
import os
import signal
import sys
import powercut as pc


def test(lab):
    program, data = lab.compile("flood.c"), lab.job / "data"
    lab.start_pool(3, slots=1, disks=False)
    launcher = lab.run("-n", "1", program, 5000000, "data")
    pc.wait_for("the writes", lambda: data.exists() and data.stat().st_size > 1 << 20, every=0.005)
    # It is let run for a moment, so that it stops again with a backlog in hand.
    os.kill(launcher.process.pid, signal.SIGSTOP)
    pc.time.sleep(0.3)
    written = data.stat().st_size
    os.kill(launcher.process.pid, signal.SIGCONT)
    pc.wait_for("the next write", lambda: data.stat().st_size > written, every=0)
    os.kill(launcher.process.pid, signal.SIGSTOP)
    hiding = ["sh", "-c", f'mount -t tmpfs none {lab.job} && exec "$@"', "sh"] * ("elsewhere" in sys.argv)
    if lab.desk.spawn([*hiding, lab.holdfast, "cancel", "--pool", lab.pool, "1"], env={"HOLDFAST_STATE_DIR": str(lab.job)} if hiding else {}).wait():
        raise pc.CannotRun("the job was not cancelled")
    data.write_bytes(b"")
    os.kill(launcher.process.pid, signal.SIGCONT)
    code, stale = launcher.wait(30), len(pc.read(data).replace(b"\0", b""))
    return stale == 0 and code not in (0, None), f"{stale} bytes of the cancelled job's appeared in the file, and its launcher has code {code}"


pc.main(test)
