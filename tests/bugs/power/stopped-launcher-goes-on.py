#!/usr/bin/env -S python3 -B
# Bug L17.
"""The launcher is stopped in the middle of its writes for longer than its lease, and continued, as by Ctrl-Z and `fg`. The job must go on."""
import os
import signal
import powercut as pc

LINES = 400000


def test(lab):
    program, data = lab.compile("flood.c"), lab.job / "data"
    lab.start_pool(3, slots=1, disks=False)
    launcher = lab.run("-n", "1", program, LINES, "data")
    pc.wait_for("the writes", lambda: data.exists() and data.stat().st_size > 1 << 20, every=0.005)
    for seconds in (0.3, 4):
        written = data.stat().st_size
        pc.wait_for("the next write", lambda: data.stat().st_size > written or written == 100 * LINES, every=0)
        os.kill(launcher.process.pid, signal.SIGSTOP)
        pc.time.sleep(seconds)
        os.kill(launcher.process.pid, signal.SIGCONT)
    code = launcher.wait(120)
    is_right = pc.read(data) == b"".join(b"%99d\n" % line for line in range(LINES))
    return code == 0 and is_right, f"code {code}, and the file is {'right' if is_right else 'wrong'}: {launcher.last_words()}"


pc.main(test)
