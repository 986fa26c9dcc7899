#!/usr/bin/env python3
# Bug J12. Expected to fail.
"""A job's argument has an escape sequence and a new line. The control has plain text."""
from lab import CONTROL, main, need


def test(lab):
    pool, word = lab.pool(), "marker" if CONTROL else "\x1b]0;marker\x07\n99   finished  marker"
    text = lab.run("run", *pool, "-n", 1, lab.probe, "read", word)
    need("read: " in text, "the job did not run: " + text)
    found = []
    for command in [["status"], ["jobs", "--all"]]:
        shown = lab.run(*command, *pool)
        need("marker" in shown, "the job is not listed")
        found += [f"`{command[0]}` printed the escape sequence"] * ("\x1b" in shown)
        found += [f"`{command[0]}` printed a row for a job 99"] * ("\n99 " in shown)
    return found


main(test, "the job's text stayed text")
