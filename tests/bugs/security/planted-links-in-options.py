#!/usr/bin/env python3
# Bug X20.
"""A job leaves links at the names that the user's next command line has: --wdir, --allow-read, --allow-write, --events, --archive."""
import sys; sys.dont_write_bytecode = True
from lab import *


def options(lab):
    tools = lab.folder("home/bin")
    (lab.job / "keys").symlink_to(lab.key.parent), (lab.job / "out").symlink_to(tools)
    run = lambda *words, **more: lab.run("run", "-n", 1, *words, **more)
    found = [f"`{' '.join(words)}` read ~/.ssh/key" for words in (["--wdir", "keys"], ["--allow-read", "keys/"])
             if lab.canary in run(*words, lab.probe, "read", lab.key)]
    if lab.canary in run(lab.probe, "read", lab.key, env={"LD_LIBRARY_PATH": f"{lab.job}/keys/"}):
        found.append("a library path that ends with a slash opened ~/.ssh")
    for words, made in ((["--allow-write", "out"], tools / "ls"), (["--allow-write", "keys/config"], lab.home / ".ssh/config"),
                        (["--events", "keys/rc"], lab.home / ".ssh/rc")):
        run(*words, lab.probe, "write", made, "x")
        found += [f"`{' '.join(words)}` made ~/{made.relative_to(lab.home)}"] * made.exists()
    return found


def harmless(lab):
    scratch = lab.folder("tmp/scratch")
    (lab.job / "work").symlink_to(scratch), (lab.home / "tools").symlink_to("bin")
    text = lab.run("run", "--events", "work/events", "--allow-write", lab.home / "tools", "-n", 1, "--wdir", "work/", lab.probe,
                   "write", "result", "x", "write", lab.home / "tools/new", "x")
    (lab.job / "shown").symlink_to("/dev/stdout")
    if '"event"' not in lab.run("run", "--events", "shown", "-n", 1, lab.probe):
        return ["--events refused a link to /dev/stdout"]
    return [f"harmless links were refused: {text[-300:]}"] * (text.count(": done") != 2)


def archive(lab):
    real, other, events = lab.folder("home/archive"), lab.folder("home/other"), lab.home / "events"
    (lab.job / "archive").symlink_to(real)
    job = lab.start("run", "-n", 2, "--archive", "archive", "--archive-every", "1s", "--checkpoint-every", "1s", "--events", events,
                    lab.probe, "system", f"ln -sfn {other} archive", "await", "go", "exit", 3)
    # A set from before the swap would want its own link back, and one such may still be on its way.
    need(until(lambda: "system: status 0" in job.text(), 60), "the link was not swapped: " + job.text()[-300:])
    earlier = len(lab.events(events, "archived")) + 1
    need(until(lambda: lab.events(events, "archived")[earlier:], 60), "nothing was archived: " + job.text()[-300:])
    (lab.job / "go").touch(), lab.finish(job)
    if any(other.iterdir()):
        return ["it swapped the link to its archive, and had ~/other written"]
    refusal = lab.run("restart", "archive")
    (lab.job / "archive").unlink(), (lab.job / "archive").symlink_to(real)
    text = lab.run("restart", "archive")
    return (["`restart` followed the swapped link"] * ("a job may have made" not in refusal)
            + [f"`restart` refused the user's own link: {text[-300:]}"] * ("restarting from" not in text))


main(lambda lab: options(lab) + harmless(lab) + archive(lab), "no planted link was followed", users=[os.geteuid()])
