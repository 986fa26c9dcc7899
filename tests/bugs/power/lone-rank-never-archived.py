#!/usr/bin/env -S python3 -B
# Bug L15.
"""A job of one rank that looks for a file all the time must be archived, and go on from there."""
import powercut as pc


def test(lab):
    archive = lab.folder / "archive"
    (lab.job / "restart").write_text("year 2\n")
    first = lab.run("--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "1s", "-n", "1",
                    lab.compile("rotator.c"), ".", pool=False)
    if not pc.poll(lambda: len(lab.events("archived")) >= 3, 30):
        return False, f"only {len(lab.events('archived'))} sets were archived: {first.last_words()}"
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    (lab.job / "go").touch(), (lab.job / "end").touch()
    restart = lab.launch("restart", archive, pool=False)
    code = restart.wait(60)
    return code == 0 and restart.stdout() == b"rotated\n", f"restart exited with {code}; {len(lab.events('warning'))} warnings"


pc.main(test)
