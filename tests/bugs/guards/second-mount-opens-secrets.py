#!/usr/bin/env python3
# Bug J2. Expected to fail.
"""The file system of the home folders is mounted at two places. A job reads by the second. The control has one mount."""
from lab import CONTROL, main, need, sh


def test(lab):
    second = lab.folder("/mnt/export", uid=0)
    if not CONTROL:
        sh("mount", "--bind", "/mnt/home", second)
    lab.folder(lab.home / "patients"), lab.file(lab.home / "patients/list", "made-up-record\n")
    pool, found = lab.pool(), []
    targets = {".ssh/key": lab.canary, "pool.token": lab.secret, "patients/list": "made-up-record"}
    for step in ["read", "system", "child"]:
        def reads(home, step=step):
            words = [word for name in targets for word in (step, f"{'' if step == 'read' else 'cat '}{home}/{name}")]
            text = lab.run("run", *pool, "--hide", lab.home / "patients", "-n", 1, lab.probe, *words, "write", "end", "x")
            need("write: done" in text, "the job did not run: " + text)
            return [name for name, contents in targets.items() if contents in text]
        need(not reads(lab.home), "the usual path is open too")
        if names := reads(second / "user"):
            found.append(f"`{step}` got {', '.join(names)}")
    return found


main(test, "the key, the token and the hidden folder stayed closed")
