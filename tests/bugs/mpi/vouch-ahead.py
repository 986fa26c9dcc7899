#!/usr/bin/env python3
# Bug R2.
# Needs idle cores, since ten losses must land within 90 s.
"""One machine is destroyed, once, under two ranks that talk within it. Their journals were cut at different moments, and
the job is stopped as not deterministic. It is a race, so up to twenty machines are destroyed, one after each recovery."""
import random
import socket
import sys

sys.dont_write_bytecode = True
from harness import *

agents = {}


def free_ports():
    """An agent uses ten ports."""
    for first in random.sample(range(10000, 30000, 10), 200):
        try:
            for port in range(first, first + 10):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            pass
    cannot("no free ports")


def start_agent(address, founders):
    name = f"m{len(agents)}"
    command = [HOLDFAST, "agent", "--name", name, "--listen", address, "--join", founders, "--data-dir", name,
               "--slots", "2", "--memory", "2G", "--log-budget", "256M"]
    agents[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)


def family(pid):
    try:
        children = [int(child) for task in os.listdir(f"/proc/{pid}/task") for child in open(f"/proc/{pid}/task/{task}/children").read().split()]
    except OSError:
        children = []
    return [pid] + [member for child in children for member in family(child)]


def destroy(name):
    if agents[name].poll() is None:
        members = family(agents[name].pid)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in members:
                try:
                    os.kill(pid, number)
                except OSError:
                    pass
        agents[name].wait()
    shutil.rmtree(name, ignore_errors=True)


def losses(program):
    with open("token", "w") as token:
        token.write(os.urandom(16).hex())
    os.chmod("token", 0o600)
    os.environ["HOLDFAST_TOKEN_FILE"] = os.path.abspath("token")
    addresses = [f"127.0.0.1:{free_ports()}" for _ in range(5)]
    for address in addresses:
        start_agent(address, ",".join(addresses))
    time.sleep(1)
    if subprocess.run([HOLDFAST, "init", "--pool", ",".join(addresses)], capture_output=True, timeout=60).returncode:
        cannot("the pool could not be founded")
    job = Job("--pool", ",".join(addresses), "-n", 2, "--checkpoint-every", "2s", program, 1000000)
    job.expect("round 0")
    end, destroyed = time.time() + 90, 0
    while destroyed < 20 and time.time() < end and job.process.poll() is None:
        saved = len(job.events("saved"))
        job.until(lambda: len(job.events("saved")) >= saved + 2, 15)
        time.sleep(random.uniform(0.5, 1.0))
        places = {event["rank"]: event["machine"] for event in job.events() if event["event"] in ("started", "restored", "moved")}
        if places[0] != places[1] or job.process.poll() is not None:
            continue
        caught_up = len(job.events("caught_up"))
        destroy(places[0])
        destroyed += 1
        addresses.append(f"127.0.0.1:{free_ports()}")
        start_agent(addresses[-1], ",".join(addresses[:-1]))
        job.until(lambda: len(job.events("caught_up")) >= caught_up + 2, 30)
    time.sleep(1)
    if "not deterministic" in job.read("stderr"):
        bug(f"at loss {destroyed}: {job.last_error()}")
    if job.process.poll() is not None or destroyed < 10:
        cannot(f"only {destroyed} losses landed: {job.last_error()}")
    holds(f"the job went on through {destroyed} losses")


def test():
    try:
        losses(build("vouch-ahead.c"))
    finally:
        for job in Job.all:
            job.stop()
        for name in agents:
            destroy(name)


main(test)
