#!/usr/bin/env -S python3 -B
# Bug X111.
"""A job in the home folder would reach the hidden files that its user makes meanwhile, so it starts only with the user's consent."""
from lab import main


def test(lab):
    found, ran = [], lab.home / "ran"
    (link := lab.job / "link").symlink_to(lab.home)
    ways = {"in it": (lab.home, []), "above it": (lab.root, []), "by --wdir": (lab.job, ["--wdir", lab.home]), "by a link": (link, [])}
    for way, (cwd, options) in ways.items():
        text = lab.run("run", "-n", 1, *options, lab.probe, "write", ran, "", cwd=cwd)
        if ran.exists() or f"`--allow-write {lab.home}`" not in text:
            found.append(f"a launch {way} was not refused with the option's name: {text[-200:]}")
    lab.run("run", "--allow-write", lab.home, "-n", 1, lab.probe, "write", ran, "", cwd=lab.home)
    return found + ["the job did not run with the option"] * (not ran.exists())


main(test, "a launch in the home folder takes an option")
