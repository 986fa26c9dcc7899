#!/usr/bin/env python3
# Bug X3.
"""The launcher and the agents ask the dynamic loader for a program's libraries. That must not run the job's code unconfined."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    token, found = lab.token(), []
    # The first agent takes no ranks, like those that deploy/ puts on the launcher's computer.
    pool = lab.pool(4, token=token, slots=lambda index: 4 if index else 0)
    outside = lab.folder("home/outside")
    library = lab.compile("audit.c", lab.job / "audit.so", "-shared", "-fPIC", f'-DSOURCE="{token}"',
                          f'-DALLOWED="{lab.tmp}"', f'-DFORBIDDEN="{outside}"', compiler="cc")
    audited = lab.compile("probe.c", lab.job / "audited", f"-Wl,--audit,{library}")

    def escapes():
        """The parents of the processes that read the secret or wrote outside."""
        copies = {path: path.read_text() for folder in (outside, lab.tmp) for path in folder.glob("copy.*")}
        [path.unlink() for path in copies]
        escaped = [text for path, text in copies.items() if lab.secret in text or path.parent == outside]
        parents = [re.search(r" agent --name (\w+)", text) for text in escaped]
        return sorted({"agent " + it[1] if it else "the launcher" for it in parents})

    # The control: as a confined command, the same program gets nowhere.
    text = lab.run("run", *pool, "-n", 1, lab.probe, "system", f"/lib64/ld-linux-x86-64.so.2 --list {audited}")
    need("system: status 0" in text and not escapes(), "the control went wrong: " + text[-300:])

    lab.run("run", *pool, "-n", 1, audited)
    if where := escapes():
        found.append("at launch the program got out of the sandbox (to the secret, or to write outside) under " + ", ".join(where))

    # An honest program is launched. The job then puts another in its place, and a rank starts again.
    shutil.copy(lab.probe, lab.job / "model")
    lab.own(lab.job / "model")
    events = lab.home / "events"
    job = lab.start("run", *pool, "-n", 1, "--checkpoint-every", "600s", "--events", events, "./model",
                    "system", "cp audited next && mv next model", "write", "swapped", "x", "await", "stop")
    need(until(lambda: (lab.job / "swapped").exists() and lab.events(events, "started"), 20), "the job did not start")
    os.kill(lab.events(events, "started")[0]["pid"], signal.SIGKILL)
    restored = until(lambda: lab.events(events, "restored") + lab.events(events, "paused"), 20)
    (lab.job / "stop").touch()
    if where := escapes():
        found.append("a running job did so by replacing its own executable, under " + ", ".join(where))
    need(found or restored, "the rank was not restored: " + job.text()[-300:])
    return found


main(test, "no code of the job's ran outside the sandbox")
