#!/usr/bin/env python3
# Bug J3. Expected to fail.
"""The launcher has a TMPDIR that the agents lack. Children of ranks then reach the tickets and sockets in it.

In the control the agents have the same TMPDIR.
"""
import os
import socket

from lab import CONTROL, USER, main, need

CONNECT = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1]); print('CONN' + 'ECTED')"


def test(lab):
    temporary = lab.folder("/mnt/scratch", 0o700)
    env = {"TMPDIR": str(temporary)}
    files = [lab.file(temporary / name, f"made-up-{name}\n", 0o600) for name in ["krb5cc_54321", "x509up_u54321"]]
    servers = {}
    for name in ["ssh-madeup/agent.1", "tmux-54321/default"]:
        lab.folder((temporary / name).parent, 0o700)
        servers[name] = socket.socket(socket.AF_UNIX)
        servers[name].bind(str(temporary / name)), servers[name].listen(), os.chown(temporary / name, USER, USER)
    pool, found = lab.pool(env=env if CONTROL else {}), []
    for step in ["system", "child"]:
        def job(command, step=step):
            text = lab.run("run", *pool, "-n", 1, lab.probe, step, command, "write", "end", "x", env=env)
            need("write: done" in text, "the job did not run: " + text)
            return text
        text = job("cat " + " ".join(map(str, files)))
        found += [f"a {step} read $TMPDIR/{it.name}" for it in files if f"made-up-{it.name}" in text]
        found += [f"a {step} connected to $TMPDIR/{name}" for name in servers
                  if "CONNECTED" in job(f'python3 -c "{CONNECT}" {temporary / name}')]
    return found


main(test, "tickets and sockets in TMPDIR stayed closed")
