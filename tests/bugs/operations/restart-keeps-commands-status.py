#!/usr/bin/env python3
# Bug A102.
"""`restart` takes back each change that a command or a child has made to a status without an open for writing (P45, P82)."""
import os

from desk import PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    if (!rank && !access("first", F_OK)) {
        system("/usr/bin/python3 change.py command");
        if (!fork()) execl("/usr/bin/python3", "python3", "change.py", "child", NULL);
        wait(NULL);
    }
    say("changed"), await("end");
}
'''
CHANGE = """
import os, sys
os.chdir(sys.argv[1])
os.utime("folder"), os.utime("link", follow_symlinks=False), os.utime("read-only"), os.utime(os.open("time", os.O_RDONLY))
os.fchmod(os.open("mode", os.O_RDONLY), 0o600)
os.setxattr("set", "user.old", b"2"), os.setxattr(os.open("set", os.O_RDWR), "user.new", b"3"), os.removexattr("folder", "user.old")
if os.geteuid() == 0:
    os.system("chgrp 1 owner 2>/dev/null")
"""


def statuses(paths):
    def of(path):
        found, names = path.lstat(), os.listxattr(path, follow_symlinks=False)
        return found.st_mode, found.st_gid, found.st_mtime_ns, {name: os.getxattr(path, name) for name in names}
    return {f"{path.parent.name}/{path.name}": of(path) for path in paths}


def scenario(desk):
    for top in desk.work / "command", desk.work / "child":
        (top / "folder").mkdir(parents=True), (top / "link").symlink_to("time")
        for name in "read-only", "time", "mode", "set", "owner":
            (top / name).write_text("old")
        os.setxattr(top / "set", "user.old", b"1"), os.setxattr(top / "folder", "user.old", b"1"), (top / "read-only").chmod(0o444)
    paths = list(desk.work.glob("*/*"))
    for path in paths:
        os.utime(path, (1e9, 1e9), follow_symlinks=False)
    (desk.work / "change.py").write_text(CHANGE), (desk.work / "first").touch()
    archive, before = desk.root / "archive", statuses(paths)
    job = desk.start("run", "-n", 2, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.until_printed("changed")
    job.stop()
    if same := [name for name, now in statuses(paths).items() if now == before[name] and "owner" not in name]:
        raise Missed(f"{same} have not changed: {job.said()}")
    (desk.work / "first").unlink(), (desk.work / "end").touch()
    again = desk.start("restart", archive)
    code = again.wait()
    kept = [name for name, now in statuses(paths).items() if now != before[name]]
    return code == 0 and not kept, f"code {code}, and these keep their changes: {kept}; {again.said(1)}"


main(scenario)
