#!/usr/bin/env python3
# Bug X7.
"""A stranger without the secret sends an endless header to the metrics port, and then opens idle connections to it."""
import sys; sys.dont_write_bytecode = True
import resource
from lab import *


def idle_connections(address, count):
    held, deadline = [], time.time() + 6
    try:
        while len(held) < count and time.time() < deadline:
            held.append(socket.create_connection(address, timeout=3))
            time.sleep(0.001)  # Faster, and the listener's queue overflows.
    except OSError:
        pass
    return held


def test(lab):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    skip_unless(most >= 4096, "it needs 4096 descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    # The limit only makes it quick.
    lab.pool(token=lab.token(), options=lambda index, host: ["--metrics", f"{host}:{11900 + index}"],
             before=["prlimit", "--nofile=2048:2048"])
    resident = lambda agent: int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{agent.pid}/status").read_text())[1]) >> 10
    found, agent = [], lab.agents[0]

    # The control: the agent's own port bears the same.
    held = idle_connections((lab.host, int(lab.addresses[0].split(":")[1])), 3000)
    time.sleep(1)
    need(len(held) > 2048 and agent.poll() is None, "the control went wrong")
    [it.close() for it in held]

    before = resident(agent)
    with socket.create_connection((lab.host, 11900), timeout=5) as stranger:
        try:
            stranger.sendall(b"GET /metrics HTTP/1.1\r\nX: ")
            for _ in range(200):
                stranger.sendall(b"a" * (1 << 20))
        except OSError:
            pass
        if (grown := resident(agent) - before) > 100:
            found.append(f"one unfinished header of 200 MiB grew the agent by {grown} MiB")

    # The abort needs an odd number of free descriptors, so up to three agents are tried.
    for index, agent in enumerate(lab.agents):
        held = idle_connections((lab.host, 11900 + index), 3000)
        has_died = until(lambda: agent.poll() is not None, 2)
        [it.close() for it in held]
        if has_died:
            why = re.search(r"panicked at \S*/(tiny_http\S+|crates/\S+)", agent.text())
            return found + [f"{len(held)} idle connections ended the agent ({why[1] if why else 'no panic'})"]
    return found


main(test, "the metrics port bounds what a stranger can take")
