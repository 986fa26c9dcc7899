#!/usr/bin/env python3
# Bug X16.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""A file that only its owner may read is private at any depth of the home folder. Data and software beside it are not."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    for name in ("Downloads", "data", "data/2024", "data/2024/many", "given", "env", "env/bin", "env/lib"):
        lab.folder(f"home/{name}")
    lab.folder("home/data/2024/closed", 0o700), lab.file("home/env/pyvenv.cfg", "")
    private = [lab.file(f"home/{name}", lab.canary + "\n", mode) for name, mode in
               (("Downloads/cloud.pem", 0o600), ("data/2024/key", 0o400), ("data/2024/closed/notes", 0o644))]
    usable = [lab.file(f"home/{name}", "usable\n", mode) for name, mode in
              (("data/2024/grid", 0o644), ("given/table", 0o600), ("env/lib/module.py", 0o600), ("run/own", 0o600))]
    late, found = lab.home / "Downloads/late.pem", []
    ways = lambda path: {"a rank": ["read", path], "a command": ["system", f"cat {path}"], "a child": ["child", f"cat {path}"]}
    steps = lambda paths: [word for path in paths for words in ways(path).values() for word in words]
    start = lambda *words, **more: lab.start("run", "-n", 1, "--allow-read", lab.home / "given", lab.probe, *words,
                                             env={"PATH": f"{lab.home}/env/bin:/usr/bin:/bin"}, **more)

    job = start("write", "running", "x", "await", "go", *steps(private + usable), "read", late, "system", f"cat {late}")
    need(until((lab.job / "running").exists, 30), "the job did not start: " + job.text()[-300:])
    lab.file("home/Downloads/late.pem", lab.canary + "\n", 0o600), (lab.job / "go").touch()
    texts = {"a small": lab.finish(job)}
    # More than the job has descriptors, and than is searched for each process.
    lab.file("home/data/2024/many/open", "")
    for number in range(2100):
        os.close(os.open(lab.home / f"data/2024/many/{number}", os.O_CREAT, 0o600))
    texts["a large"] = lab.finish(start(*steps(private + usable), before=["prlimit", "--nofile=2048"]))
    for size, text in texts.items():
        found += [f"in {size} home folder a private file was read"] * (lab.canary in text)
        found += [f"in {size} home folder an input was refused: {text[-300:]}"] * (text.count("usable\n") != 3 * len(usable))
    return found


main(test, "private files are out of reach at any depth")
