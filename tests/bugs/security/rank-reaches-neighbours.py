#!/usr/bin/env python3
# Bug X13.
"""A job's code is kept from the agent, and from the user's other processes and servers."""
import sys; sys.dont_write_bytecode = True
import ctypes
from lab import *


def test(lab):
    need(Path("/usr/bin/python3").exists(), "it needs /usr/bin/python3")
    skip_unless(ctypes.CDLL(None).syscall(444, None, 0, 1) >= 6, "it needs Landlock's scopes, of Linux 6.12")
    pool = lab.pool(token=lab.token())
    # An X server and a session bus listen on names like this one.
    name, server = "hf-security-" + lab.canary, socket.socket(socket.AF_UNIX)
    server.bind("\0" + name), server.listen()
    connect = f"""python3 -c 'import socket; socket.socket(socket.AF_UNIX).connect("\\0{name}"); print("connected")'"""
    victim = lab.agents[2]
    control = lab.run("run", *pool, "-n", 1, lab.probe, "system", connect, "child", f"kill -0 {victim.pid} && echo signalled")
    need("system: status" in control and not re.search("^(connected|signalled)", control, re.M),
         "the control went wrong: " + control[-300:])
    found = ["a rank's child connected to an abstract socket outside"] * bool(
        re.search("^connected", lab.run("run", *pool, "-n", 1, lab.probe, "child", connect), re.M))
    lab.start("run", *pool, "-n", 1, lab.probe, "child", f"prlimit --pid {victim.pid} --core=0:0 --cpu=0:0")
    return found + ["it killed an agent with prlimit"] * bool(until(lambda: victim.poll() is not None, 8))


main(test, "ranks reach neither the agent nor the user's servers")
