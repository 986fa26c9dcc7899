#!/usr/bin/env -S python3 -B
# Bug L8.
"""A job's script writes a file on a disk and one through FUSE, which `syncfs` does not reach. Both must outlive a power cut after the job's end."""
import powercut as pc


def test(lab):
    plain, server, mounted = lab.job_on(lab.disk("plain", "64M", owner=lab.desk)), lab.disk("server", "64M", owner=lab.desk), lab.folder / "mounted"
    mounted.mkdir()
    (lab.job / "wrapper").write_text(f"mkdir {mounted}/in\necho kept | tee note {mounted}/in/note\nexec {lab.compile('scribbler.c')} 1 -\n")
    bindfs = pc.subprocess.Popen(["bindfs", "-f", server.path, mounted])
    try:
        pc.wait_for("bindfs", mounted.is_mount, 10)
        hidden = ["sh", "-c", 'umount --lazy "$0" && exec "$@"', server.path]  # as a real server's disk is
        run = lab.desk.spawn([*hidden, lab.holdfast, "run", "-q", "--allow-write", mounted, "-n", "1", "sh", "wrapper"],
                             cwd=lab.job, stdout=pc.subprocess.DEVNULL)
        if run.wait(60) != 0:
            raise pc.CannotRun("the job failed")
        lab.cut(lab.desk)
    finally:
        bindfs.kill(), bindfs.wait(), pc.sh("umount", "--lazy", mounted)
    found = [pc.read(plain.path / "job/note"), pc.read(server.path / "in/note")]
    return found == [b"kept\n"] * 2, f"after the cut the files have {found}"


pc.main(test)
