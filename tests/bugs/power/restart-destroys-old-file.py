#!/usr/bin/env -S python3 -B
# Bug L6.
"""After a power cut, `restart` deletes a file that the user had before the job, and that the cut had left whole.
The undo log has a rename and a creation that the file's own file system never got.

CONTROL=1 syncs that file system before the cut."""
import os
import powercut as pc


def test(lab):
    lab.job_on(lab.disk("work", owner=lab.desk))
    other = lab.disk("other", owner=lab.desk, options="commit=60")  # so that its 5 s between commits need not be hit
    results = other.path / "results"
    results.mkdir()
    (results / "restart").write_text("year 2\n")
    (results / "restart.old").write_text("year 1\n")
    other.sync()
    archive = lab.disk("shared", owner=lab.desk).path / "archive"
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "1s", "--archive", archive, "--allow-write", results,
                    "-n", "3", lab.compile("rotator.c"), results)
    lab.wait_event("archived")
    (lab.job / "go").touch()
    pc.wait_for("the rename", first.stdout)
    if os.environ.get("CONTROL"):
        other.sync()
    lab.cut(lab.desk, *lab.machines)
    show = lambda: {path.name: path.read_text().strip() for path in sorted(results.iterdir())}
    after_cut = show()
    lab.boot(lab.desk)
    (lab.job / "go").touch(), (lab.job / "end").touch()
    code = lab.launch("restart", archive, pool=False).wait(60)
    return code == 0 and show() == {"restart": "year 3", "restart.old": "year 2"}, \
        f"after the cut {after_cut}; restart exited with {code} and left {show()}; restart.old should have year 2"


pc.main(test)
