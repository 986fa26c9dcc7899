#!/usr/bin/env python3
# Bug L120.
"""The user edits files while a command or a child has them. `restart` must keep a copy of those, and of no others."""
import time

from desk import PRELUDE, main

TOOL = '''
exec 3> $1-open 4<> $1-old 5<> $1-unwritten 6> $1-own
echo 1 >&3; echo 1 >&4; echo 1 > $1-closed; echo 1 > $1-draft; echo 1
touch $1-ready
until [ -e $1-edited ]; do sleep 0.05; done
echo 2 >&3; echo 2 >&4; echo 2 >&6; mv $1-draft $1-renamed
echo 1 > $1-sed; sed -i s/1/2/ $1-sed; cp -p $1-sed $1-copied; echo 3 >> $1-copied
for i in $(seq 140); do echo $i > $1-$i; done
'''
SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go"), system("sh tool command");
    int lent = open("child-lent", O_CREAT | O_WRONLY, 0600);
    write(open("only-inherited", O_CREAT | O_WRONLY, 0600), "1", 1);
    if (fork()) wait(NULL);
    else dup2(lent, 1), execl("/bin/sh", "sh", "tool", "child", NULL);
    write(lent, "2", 1), close(lent), put("last", 1), access("last", F_OK), say("written"), await("end");
}
'''
EDITED = {kind: [f"{kind}-{it}" for it in ("open", "old", "unwritten", "closed", "draft", *more)] for kind, *more in (["command"], ["child", "lent"])}


def scenario(desk):
    archive = desk.root / "archive"
    (desk.work / "tool").write_text(TOOL)
    for name in "command-old", "command-unwritten", "child-old", "child-unwritten":
        (desk.work / name).write_text("0" * 40)
    job = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    for kind, names in EDITED.items():
        job.until(f"the {kind}", (desk.work / f"{kind}-ready").exists, 180)
        time.sleep(0.05)  # a tick of the file system's clock
        for name in names:
            with open(desk.work / name, "r+") as file:
                file.write("          the user's")
        (desk.work / f"{kind}-edited").touch()
    job.until("the last write", lambda: "written" in job.text(), 180)
    job.stop()
    again = desk.start("restart", archive)
    again.until("the rollback", lambda: "restarting from" in again.said(999), 180)
    copies = {it.name: "the user's" in it.read_text() for it in desk.work.glob(".*removed*/*/*") if it.is_file() and str(it) in again.said(999)}
    wanted = {name.replace("draft", "renamed"): True for names in EDITED.values() for name in names}
    return copies == wanted, f"missing or needless copies: {sorted(copies.items() ^ wanted.items())}"


main(scenario)
