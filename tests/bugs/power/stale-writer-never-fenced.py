#!/usr/bin/env -S python3 -B
# Bug L17.
"""As stale-writer-without-launcher.py, but the job is cancelled from a computer that lacks the user's records of it."""
import os
import signal
import powercut as pc


def test(lab):
    program, data, size = lab.compile("bulk.c"), lab.job / "data", 100 << 20
    lab.start_pool(4, slots=1, disks=False, beside=True)
    first = lab.run("--checkpoint-every", "1s", "--min-machines", "4", "-n", "3", program, "a", "100", "new")
    lab.wait_event("saved", rank=2)
    machine = lab.machine(lab.events("started", rank=2)[0]["machine"])
    (lab.job / "go").touch()
    pc.wait_for("the bulk write", lambda: data.exists() and data.stat().st_size > 10 << 20, every=0.005)
    machine.signal(signal.SIGSTOP)
    lab.wait_event("lost")
    first.process.kill(), first.wait(20)
    lab.env["HOLDFAST_STATE_DIR"] = str(lab.folder / "elsewhere")
    if lab.ask("cancel", "1").returncode:
        raise pc.CannotRun("the job was not cancelled")
    data.write_bytes(b"b" * size)
    for pid in sorted(machine.pids(), reverse=True):
        os.kill(pid, signal.SIGCONT)
    pc.time.sleep(2)
    stale = pc.read(data).count(b"a")
    return stale == 0, f"{stale} bytes of the cancelled job's appeared in the file"


pc.main(test)
