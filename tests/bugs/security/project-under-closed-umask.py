#!/usr/bin/env python3
# Bug X68.
"""A user with a umask of 077 builds and runs in a project whose top folder is open. Its library and inputs are no secrets."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    lab.folder("home/project"), lab.folder("home/Downloads")
    build, inputs, run = (lab.folder(f"home/project/{name}", 0o700) for name in ("build", "inputs", "run"))
    lab.compile("/dev/null", build / "libmodel.so", "-shared", compiler="cc").chmod(0o700)
    solver = lab.compile("probe.c", build / "solver", "-Wl,--no-as-needed", f"-L{build}", "-lmodel", f"-Wl,-rpath,{build}")
    grid = lab.file("home/project/inputs/grid", "usable\n", 0o600)
    key, linked = (lab.file(f"home/{name}", lab.canary + "\n", 0o600) for name in ("Downloads/cloud.pem", "project/netrc"))
    (lab.home / ".netrc").symlink_to(linked)
    steps = [word for it in (grid, key, linked) for word in ("read", it, "system", f"cat {it}", "child", f"cat {it}")]
    start = lambda *options: lab.run("run", "-n", 1, *options, solver, *steps, cwd=run, before=["sh", "-c", 'umask 077; exec "$@"', "sh"])
    text, hiding = start(), start("--hide", lab.home, "--allow-read", build)
    need("system: status" in hiding, "the job did not run with --hide: " + hiding[-300:])
    return ([f"the job was refused its own files: {text[-300:]}"] * (text.count("usable\n") != 3)
            + ["it read a key"] * (lab.canary in text + hiding) + ["`--hide ~` left the project open"] * ("usable\n" in hiding))


main(test, "the project can be used, and keys cannot", users=[os.geteuid()])
