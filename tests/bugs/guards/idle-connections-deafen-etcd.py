#!/usr/bin/env python3
# Bug J1. Expected to fail.
"""Another user, without the secret, holds 4,296 idle connections to each coordinator's peer port for 3 s, and leaves.

The agents may open 4,096 files, which `holdfast doctor` accepts. Two machines then join, and later two of the first three
are lost one after the other. The control sends the same connections to the agents' own ports.
"""
import os
import signal
import socket
import ssl
import time

from lab import CONTROL, STRANGER, main, need, until

LIMIT = 4096
HOLD = """
import resource, socket, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (int(sys.argv[2]) + 100,) * 2)
held = [socket.socket() for _ in range(int(sys.argv[2]))]
for it in held:
    it.setblocking(False), it.connect_ex(("127.0.0.1", int(sys.argv[1])))
time.sleep(3)
"""


def answers(port):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    try:
        context.wrap_socket(socket.create_connection(("127.0.0.1", port), 3)).close()
        return True
    except OSError:
        return False


def test(lab):
    pool = lab.pool(before=["prlimit", f"--nofile={LIMIT}"])
    job = lab.start("run", *pool, "-n", 6, "--checkpoint-every", "2s", lab.probe, "write", "began", "x", "await", "stop")
    need(until((lab.job / "began").exists, 30), "the job did not begin")
    ports = [7402, 7412, 7422]
    need(until(lambda: all(map(answers, ports)), 20), "the peer ports did not answer at first")
    for port in ports:
        holder = lab.spawn("/usr/bin/python3", "-c", HOLD, port - 2 * CONTROL, LIMIT + 200, uid=STRANGER, cwd="/")
        need(not lab.finish(holder), "cannot make the connections: " + holder.text())
    time.sleep(12)
    deaf = [port for port in ports if not answers(port)]
    found = [f"{len(deaf)} of 3 peer ports no longer answer"] * bool(deaf)
    for index in [3, 4]:
        lab.start("agent", "--name", f"m{index}", "--listen", f"127.0.0.1:74{index}0", "--join", ",".join(lab.addresses),
                  "--data-dir", lab.data / f"m{index}", "--slots", 4, "--memory", "1G", "--log-budget", "128M",
                  "--patience", "5s", "--token-file", lab.token, cwd="/")
    seats = lambda: sum(it["coordinator"] for it in lab.status(pool).get("machines", []))
    found += ["two newcomers got no seats in 30 s"] * (not until(lambda: seats() == 5, 30))
    for agent in lab.agents[:2]:
        os.killpg(agent.pid, signal.SIGKILL), time.sleep(20)
    lab.file(lab.job / "stop", "")
    until(lambda: job.poll() is not None, 40)
    print(job.text(), lab.run("status", *pool))
    return found + ["after two losses the job did not end in 60 s"] * (job.poll() is None) + [
        f"the job ended with {job.returncode}"] * bool(job.returncode)


main(test, "the coordinators answered, and the job outlived two losses")
