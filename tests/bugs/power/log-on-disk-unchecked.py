#!/usr/bin/env -S python3 -B
# Bug R4.
"""One bit flips in a message log that has gone to disk. The receiver is then lost, and replays the damaged message: a wrong
result, with code 0. (A flipped bit in a checkpoint is found.)

CONTROL=1 flips nothing."""
import os
import powercut as pc

MIB = 64


def test(lab):
    lab.start_pool(4, slots=1)
    launcher = lab.run("--checkpoint-every", "600s", "--log-budget", "32M", "--log-disk", "512M",
                       "-n", "2", lab.compile("streamer.c"), MIB)
    pc.wait_for("the messages", launcher.stdout)
    sender, receiver = (lab.machine(lab.events("started", rank=rank)[0]["machine"]) for rank in (0, 1))
    # The file has no name, so it is reached through its agent, which this test has started.
    links = [link for link in pc.Path(f"/proc/{sender.agent.pid}/fd").iterdir() if "/scratch/" in os.path.realpath(link)]
    log = max(links, key=lambda link: link.stat().st_size, default=None)
    if not log or log.stat().st_size < 8 << 20 or lab.events("saved"):
        raise pc.CannotRun("the log is not on disk")
    with open(log, "r+b", buffering=0) as file:
        at = (4 << 20) + os.pread(file.fileno(), 1 << 20, 4 << 20).index(b"\x55" * 4096) + 2048
        if not os.environ.get("CONTROL"):
            os.pwrite(file.fileno(), b"\x54", at)
        os.fsync(file.fileno())
    lab.cut(receiver)
    pc.poll(lambda: lab.events("caught_up") or lab.events("paused") or lab.events("finished"), 40)
    (lab.job / "end").touch()
    code, right = launcher.wait(30), f"sum {0x55 * (MIB << 20)}"
    last = launcher.stdout().decode().splitlines()[-1]
    return code != 0 or last == right, f"the job exited with {code} and printed `{last}` for `{right}`"


pc.main(test)
