#!/usr/bin/env python3
# Bug J4. Expected to fail.
"""A job leaves a link named holdfast-report.html. `holdfast report` then writes through it. The control leaves no link."""
from lab import CONTROL, main, need


def test(lab):
    marker = lab.file(lab.home / ".ssh/marker", "untouched\n", 0o600)
    plant = [] if CONTROL else ["symlink", marker, "holdfast-report.html"]
    text = lab.run("run", "-n", 1, "--events", "run.events", lab.probe, "write", marker, "x", *plant)
    need(marker.read_text() == "untouched\n" and "may not write" in text, "the job itself was not refused: " + text)
    lab.run("report", "--events", "run.events")
    changed = marker.read_text()
    return [f"`holdfast report` replaced ~/.ssh/marker with {len(changed)} bytes of HTML"] * (changed != "untouched\n")


main(test, "the report left the private file alone")
