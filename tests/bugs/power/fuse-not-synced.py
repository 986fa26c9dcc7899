#!/usr/bin/env -S python3 -B
# Bug L8.
"""On FUSE, which the launcher counts as a network file system, `syncfs` never reaches the server, while the diary's O_DSYNC does.
After a power cut, a plain `attach` ends with 0 and wrong files. Needs bindfs, which stands in for a client with a cache.

CONTROL=1 uses the same disk without FUSE."""
import os
import powercut as pc


def test(lab):
    if not pc.shutil.which("bindfs"):
        raise pc.CannotRun("there is no bindfs")
    job = ["-n", "3", lab.compile("scribbler.c"), "160", "aw"]
    expected, _ = lab.undisturbed(*job)
    lab.job_on(lab.disk("server", owner=lab.desk))
    backing, mounted, servers = lab.job, lab.folder / "mounted", []

    def mount():
        if not os.environ.get("CONTROL"):
            mounted.mkdir(exist_ok=True)
            servers.append(pc.subprocess.Popen(["bindfs", "-f", backing, mounted]))
            pc.wait_for("bindfs", mounted.is_mount, 10)
            lab.job = mounted

    def unmount():
        while servers:
            servers[0].kill(), servers.pop().wait(), pc.sh("umount", "--lazy", mounted)

    try:
        mount()
        lab.start_pool(3, disks=False)
        lab.run("--checkpoint-every", "1s", "--sync-files", "always", *job)
        lab.wait_event("saved", checkpoint=3)
        lab.cut(lab.desk)
        unmount(), mount()
        if lab.events("finished"):
            raise pc.CannotRun("the job ended too soon")
        lab.boot(lab.desk)
        attach = lab.launch("attach")
        code, wrong = attach.wait(90), pc.differences(expected, lab.job)
    finally:
        unmount()
    return code == 0 and not wrong, f"a plain attach exited with {code}; {wrong or attach.last_words()}"


pc.main(test)
