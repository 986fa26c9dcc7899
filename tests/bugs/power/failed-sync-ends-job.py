#!/usr/bin/env -S python3 -B
# Bug L4.
"""The disk of the job's files takes writes and fails to write them back, as a thin volume or a file server that is full does. The
kernel drops those bytes and says so once. The job must go on when there is room again, and its files must have them all."""
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "100", "awrn"]
    expected, stdout = lab.undisturbed(*job)
    (beneath := lab.folder / "beneath").mkdir()
    pc.sh("mount", "-t", "tmpfs", "-o", "size=64M", "beneath", beneath)
    lab.disks.append(thin := pc.Disk(beneath, "thin", "128M"))
    pc.sh("fallocate", "-l", "16M", thin.image)  # the journal and the inodes
    (files := thin.path / "files").mkdir()
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "1s", "--allow-write", files, *job, files)
    pc.wait_for("some lines", lambda: first.stdout().count(b"\n") >= 10)
    pc.subprocess.run(["dd", "if=/dev/zero", f"of={beneath}/ballast", "bs=64K"], capture_output=True)
    left = first.wait(30)
    (beneath / "ballast").unlink()
    thin.cut()
    code = lab.launch("attach").wait(60)
    thin.cut()
    is_right = not pc.differences(expected, files) and lab.ask("logs", "1").stdout.encode() == stdout
    return (left, code) == (75, 0) and is_right, f"the launcher exited with {left}, and attach with {code}: {first.stderr()[-400:]}"


pc.main(test)
