#!/usr/bin/env -S python3 -B
# Bug L10.
"""One flipped bit in the length of an undo record passes for a torn end. `restart` ignores the rest, and ends with 0 and doubled lines.

CONTROL=1 flips a bit in the record's body instead, which is found. With the argument "cut", the log loses all of its records.
With "repair", a refusal is not enough. With "kept", the bit is in the copy of a file that the job has replaced. With "lost", that is gone."""
import os
import sys
import powercut as pc


def files(folder):
    return {it: it.read_bytes() for it in folder.iterdir() if it.is_file()}


def test(lab):
    job, archive = ["-n", "3", lab.compile("scribbler.c"), "120", "ar" if "kept" in sys.argv else "a"], lab.folder / "archive"
    expected, _ = lab.undisturbed(*job)
    lab.start_pool(3, disks=False)
    if "kept" in sys.argv:
        # Only a file from before the set is kept, and the set may precede the job's first step.
        (lab.job / "restart").write_bytes(bytes(100))
    lab.run("--checkpoint-every", "1s", "--archive", archive, *job)
    lab.wait_event("archived")
    pc.time.sleep(1.5)
    if "kept" in sys.argv:
        pc.wait_for("a kept file", lambda: list(lab.job.glob(".holdfast-undo-*/*/kept-*")))
    lab.cut(lab.desk, *lab.machines)  # the job's directory is on no disk of theirs, and loses nothing
    logs = list(lab.job.glob(".holdfast-undo-*/*/log"))
    if lab.events("finished") or len(logs) != 1 or logs[0].stat().st_size < 100:
        raise pc.CannotRun("there is no undo log to damage")
    if "kept" in sys.argv and not (logs := list(logs[0].parent.glob("kept-*"))):
        raise pc.CannotRun("no file is kept")
    damaged = bytearray(logs[0].read_bytes())
    damaged[20 if os.environ.get("CONTROL") else 2] ^= 1
    logs[0].write_bytes(b"" if "cut" in sys.argv else damaged)
    if "lost" in sys.argv:
        logs[0].unlink()
    lab.boot(lab.desk)
    before = files(lab.job)
    restart = lab.launch("restart", archive, pool=False)
    code, wrong = restart.wait(60), pc.differences(expected, lab.job)
    if "lost" in sys.argv:
        return code == 1 and "lacks its copy" in restart.last_words() and files(lab.job) == before, f"code {code}: {restart.last_words()}"
    return code not in (0, None) and "repair" not in sys.argv or not wrong, f"restart exited with {code}; {wrong if code == 0 else restart.last_words()}"


pc.main(test)
