#!/usr/bin/env -S python3 -B
# Bug G1.
"""A user's local pools share a parent folder. Launches at once, and one that finds its name taken, run and leave nothing."""
from lab import main


def test(lab):
    def launch(count):
        jobs = [lab.start("run", "-n", 2, lab.probe, "child", "cat $TMPDIR/*/token $TMPDIR/*/*/token | wc -c") for _ in range(count)]
        return [text[-300:] for job in jobs if "0" not in (text := lab.finish(job)).splitlines() or job.returncode or "cannot hide" in text]

    # With the pool's own names it is too long for a socket's path.
    lab.tmp = lab.folder("t" * 60)
    lab.env["TMPDIR"] = str(lab.tmp)
    wrong = launch(4) + [f"{it} is left" for it in lab.tmp.iterdir()]
    taken = lab.folder(f"tmp/holdfast-pool-{lab.uid}", 0o777)
    before = taken.stat().st_mtime_ns
    return wrong + launch(1) + ["a pool lay in a folder that all may write"] * (taken.stat().st_mtime_ns != before)


main(test, "each pool had a closed folder")
