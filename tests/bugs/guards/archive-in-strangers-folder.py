#!/usr/bin/env python3
# Bug J8. Expected to fail.
"""Another user has made the folder that --archive names, in a shared scratch folder. In the control nobody has."""
from lab import CONTROL, STRANGER, main, need, until


def test(lab):
    archive = lab.folder("/mnt/scratch", 0o1777, uid=0) / "archive"
    if not CONTROL:
        lab.folder(archive, 0o777, uid=STRANGER)
    job = lab.start("run", *lab.pool(), "-n", 2, "--archive", archive, "--archive-every", "1s", "--checkpoint-every", "1s",
                    lab.probe, "await", "stop")
    until(lambda: "is in the archive" in job.text() or job.poll() is not None, 40)
    if job.poll() is not None:
        need(not CONTROL and str(archive) in job.text(), "the job ended: " + job.text())
        return []
    need("is in the archive" in job.text(), "no set was archived")
    lab.file(lab.job / "stop", "")
    text, last = lab.finish(job), max(archive.glob("generation-*"))
    swap = lab.spawn("sh", "-c", f"mv {last} {archive}/aside && mkdir {last} && echo marker > {last}/marker", uid=STRANGER, cwd="/")
    lab.finish(swap)
    print(text)
    return [f"another user put a folder of their own in the place of {last.name}"] * (swap.returncode == 0)


main(test, "the archive was closed to other users")
