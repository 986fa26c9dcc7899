#!/usr/bin/env python3
# Bug S11.
# Needs an idle machine, since 15,000 steps on eleven machines must end within a limit.
"""A rank's machine is cut off for 5 s, unharmed, while both of its holders are destroyed. The job must go on.

Its live process is then the rank's only state. `cut-host-is-last-copy.py control` makes no cut. As root, with iproute2.
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
from pool import Failure, Pool, wait_for

HOLDFAST = Path(os.environ.get("HOLDFAST", "dist/bin/holdfast")).resolve()
STEPS = "15000"


def trial(folder, cuts):
    program, log, stdout = folder / "ring", folder / "events", folder / "stdout"
    subprocess.run(["mpicc.mpich", "-O2", "-o", program, Path(__file__).with_name("ring.c")], check=True)
    (folder / "job").mkdir()
    expected = subprocess.run([HOLDFAST, "run", "-n", "8", program, STEPS, "wait"], cwd=folder / "job", check=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=120).stdout

    def latest(kind):
        lines = log.read_text().split("\n")[:-1] if log.exists() else []
        return {event["rank"]: event for event in map(json.loads, lines) if event["event"] == kind}

    with Pool(HOLDFAST, folder, machines=11, slots=1) as pool, open(stdout, "w") as out:
        job = subprocess.Popen(pool.command("run", "-n", "8", "--checkpoint-every", "3s", "--events", log, program, STEPS, "wait"),
                               cwd=folder / "job", env=pool.env, stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.DEVNULL)
        wait_for("every rank to be saved", lambda: len(latest("saved")) == 8)
        coordinators = {machine["name"] for machine in pool.machines() if machine["coordinator"]}
        copysets = {rank: [latest("started")[rank]["machine"], *event["holders"]] for rank, event in latest("saved").items()}
        rank, (host, *holders) = min(copysets.items(), key=lambda item: len(coordinators & {*item[1]}))
        if len(coordinators & {host, *holders}) > 2 or job.poll() is not None:
            raise Failure("the fault would cost the majority, or came too late")
        for name in [host] * cuts + holders:
            pool.cut(name)
        for name in holders:
            pool.destroy(name)
        time.sleep(5)
        pool.heal(host)
        try:
            code = job.wait(100)
        except subprocess.TimeoutExpired:
            state = json.loads(pool.ask("status", "--json").stdout)["jobs"][0]
            print(f"100 s after rank {rank}'s machine {host} came back unharmed: {state['state']}, {state['reason']}; it has printed "
                  f"{stdout.stat().st_size} of {len(expected)} bytes, the last {time.time() - stdout.stat().st_mtime:.0f} s ago")
            return 1
        same = stdout.read_bytes() == expected
        print(f"the job ended with code {code} and {'the same' if same else 'OTHER'} bytes")
        return 0 if code == 0 and same else 1


try:
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(trial(Path(scratch), cuts=sys.argv[1:] != ["control"]))
except (Failure, OSError, subprocess.SubprocessError) as error:
    print(f"could not run: {error}")
    sys.exit(2)
