#!/usr/bin/env python3
# Bug H6.
"""A site's etcd reaches its space quota: it still answers reads, and refuses every write. The job stands still once its logs
are full, and must not say `running`."""
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from rig import HOLDFAST, OFTEN, Missed, main, within

URL = "http://10.214.255.1:2379"


def scenario(pool):
    inside = ["ip", "netns", "exec", pool.hub]
    subprocess.Popen([*inside, HOLDFAST.parent / "etcd", "--data-dir", pool.folder / "site", "--listen-client-urls", URL,
                      "--advertise-client-urls", URL, "--quota-backend-bytes", "4000000"], stderr=subprocess.DEVNULL)
    time.sleep(2)
    pool.found(4, options=["--etcd", URL])
    job = pool.run(4, 100000, 10000, "msg=50000", options=[*OFTEN, "--log-budget", "16M"])
    job.await_saved(4)
    # Another user of the store fills it, through etcd's JSON gateway.
    put = f"""import json, sys, urllib.request
body = json.dumps({{"key": sys.argv[1], "value": "AAAA" * 160000}}).encode()
urllib.request.build_opener(urllib.request.ProxyHandler({{}})).open("{URL}/v3/kv/put", body)"""
    for number in range(40):
        reply = subprocess.run([*inside, sys.executable, "-c", put, f"AA{number:02}"], capture_output=True, text=True)
        if reply.returncode != 0:
            break
        time.sleep(0.15)
    if "429" not in reply.stderr:
        raise Missed("etcd's quota was not reached")
    if not within(40, lambda: not job.moves(5)):
        return True, "the job goes on"
    if job.moves(30):
        return True, "the job goes on"
    state = pool.job()
    return state[0] != "running", f"after 35 s without progress the job is {state}, with {len(job.events('paused'))} `paused` events"


main(scenario)
