#!/usr/bin/env -S python3 -B
# Bug L8.
"""With `--sync-files always`, the power goes between a write to the user's stdout file and its sync. ext4 keeps the new size and not
the bytes. `attach >> file` leaves those zeros in, and prints the lines after them. strace holds the sync back, to hit that moment.

CONTROL=1 holds nothing back."""
import os
import powercut as pc


def test(lab):
    if not pc.shutil.which("strace"):
        raise pc.CannotRun("there is no strace")
    job = ["-n", "3", lab.compile("scribbler.c"), "160", "-"]
    _, stdout = lab.undisturbed(*job)
    disk = lab.job_on(lab.disk("local", owner=lab.desk))
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "1s", "--sync-files", "always", *job, stdout=disk.path / "stdout")
    lab.wait_event("saved", checkpoint=2)
    if not os.environ.get("CONTROL"):
        lab.desk.spawn(["strace", "-fqq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=5s",
                        "-p", first.process.pid])
        pc.time.sleep(1.5)
        disk.commit_journal()
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    attach = lab.launch("attach", stdout=disk.path / "stdout")
    code, found = attach.wait(60), attach.stdout()
    return code == 0 and found == stdout, \
        f"attach exited with {code}; stdout has {len(found)} bytes for {len(stdout)}, of which {found.count(0)} are zeros"


pc.main(test)
