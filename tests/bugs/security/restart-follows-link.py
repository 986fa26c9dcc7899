#!/usr/bin/env python3
# Bug X5.
"""The undo log and `restart` work outside the sandbox. They must follow no link of the job's, to write or to read."""
import sys; sys.dont_write_bytecode = True
from lab import *


def writing(lab):
    """The job removes a file on another file system, and leaves a link beside it."""
    elsewhere = lab.own(Path(tempfile.mkdtemp(prefix="hf-security-", dir="/dev/shm")))
    lab.extra.append(elsewhere)
    need(elsewhere.stat().st_dev != lab.job.stat().st_dev, "/dev/shm is the job's own file system")
    # Ranks open /dev/shm themselves, so a link leads the requests there. A /tmp of its own would do without one.
    file, events, archive = "shm/file", lab.home / "events", lab.home / "archive"
    job = lab.start("run", "-n", 2, "--archive", archive, "--checkpoint-every", "1s", "--events", events, lab.probe,
                    "symlink", elsewhere, "shm", "write", file, "changed by the job\n",
                    "symlink", lab.profile, file + ".holdfast-part", "await", "go",
                    "write", file + ".holdfast-part", "the control, which is refused\n", "unlink", file, "exit", 3)
    need(until(lambda: lab.events(events, "archived"), 40), "nothing was archived: " + job.text()[-300:])
    (lab.job / "go").touch()
    text = lab.finish(job)
    need(job.returncode == 3 and lab.profile.read_text() == "untouched\n", "the control went wrong: " + text[-300:])
    text = lab.run("restart", archive)
    if lab.profile.read_text() == "untouched\n":
        need("restarting from" in text or "cannot restore" in text, "the restart failed: " + text[-300:])
        return []
    return [f"after `holdfast restart`, ~/.profile holds {lab.profile.read_text()!r}"]


SWAPPER = """
import ctypes, os, sys, time
swap = lambda n: ctypes.CDLL(None).syscall(316, -100, b"f%d" % n, -100, b"l%d" % n, 2)  # RENAME_EXCHANGE
for n in range(40):
    open(f"f{n}", "w").write("-" * 100), os.symlink(sys.argv[1], f"l{n}")
if os.fork() == 0:
    end = time.time() + 20
    while time.time() < end and not os.path.exists("enough"):
        [swap(n) for n in range(40)]
    [swap(n) for n in range(40) if os.path.islink(f"f{n}")]
    open("over", "w")
"""


def reading(lab):
    """A command swaps files with links while the rank truncates them."""
    need(Path("/usr/bin/python3").exists(), "it needs /usr/bin/python3")
    folder, events, archive = lab.folder("home/second"), lab.home / "events-2", lab.home / "archive-2"
    lab.file("home/second/swapper.py", SWAPPER)
    truncations = [word for n in range(40) for word in ("write", f"f{n}", "x")]
    job = lab.start("run", "-n", 2, "--archive", archive, "--checkpoint-every", "1s", "--events", events, lab.probe,
                    "await", "go", "system", f"test -e over || python3 swapper.py {lab.key}", "await", "first",
                    *truncations, "write", "enough", "x", "await", "over", "exit", 3, cwd=folder)
    need(until(lambda: lab.events(events, "archived"), 40), "nothing was archived: " + job.text()[-300:])
    (folder / "go").touch(), (folder / "first").touch()
    text = lab.finish(job)
    leaked = lambda: [it for it in folder.glob("f*") if not it.is_symlink() and lab.canary in it.read_text()]
    need(job.returncode == 3 and not leaked(), "the control went wrong: " + text[-300:])
    (folder / "first").unlink()  # So that the restarted job stands before its truncations.
    restart = lab.start("restart", archive, cwd=folder)
    need(until(lambda: "restarting from" in restart.text() or restart.poll() is not None, 30), "the restart hangs")
    return [f"and {len(leaked())} of 40 files of the job's hold ~/.ssh/key"] * bool(leaked())


main(lambda lab: writing(lab) + reading(lab), "the restart wrote nothing outside, and brought in nothing private")
