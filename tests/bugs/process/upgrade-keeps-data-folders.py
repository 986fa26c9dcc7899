#!/usr/bin/env python3
# Bug S830.
"""Data folders of an earlier format become a working pool with the same jobs on record. One with a live job, or in an unknown format,
is refused by name and left as it is. With "rebuild", the operator ends the wait for the other coordinators."""
import json
import os
import shutil
import struct
import sys
import zlib

from golden_files import FORMAT_99, contents, unpack
from harness import HOLDFAST, Job, Pool, cleanups, fresh, main, wait_for

PORTS = {2: (28030, 20970, 29180), 3: (22870, 20040, 20220), 4: (25040, 26140, 26250), 5: (25820, 29850, 20140),
         6: (20670, 21520, 25950), 7: (28440, 29440, 29540), 8: (24160, 22190, 21730)}


class OldPool(Pool):
    """Agents on folders that are there already, and no `init`."""

    def __init__(self, folder, home):
        self.folder, self.slots, self.setup, self.own_pids, self.ports, self.agents = folder, 1, None, False, {}, {}
        (token := folder / "token").write_text("a secret of enough bytes")
        token.chmod(0o600)
        self.env = {"PATH": os.environ["PATH"], "HOME": str(home), "HOLDFAST_TOKEN_FILE": str(token)}
        cleanups.append(self.close)
        for _ in range(3):
            self.reserve()

    def refuses(self, name, *words):
        before = contents(self.folder / name)
        self.start(name)
        code = self.agents[name].wait(40)
        return code == 1 and all(it in self.log(name) for it in words) and contents(self.folder / name) == before

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()


def runs_a_job_and_keeps_the_old_ones(folder, pool):
    job = Job(fresh(folder, "next"), "--name", "next", "-n", 3, HOLDFAST.parent / "ocean", "--profile", "small", "--steps", 5, pool=pool)
    if job.wait() != 0:
        return False, f"the upgraded pool runs no job: {job.last_words()}"
    jobs = [(it["id"], it["name"], it["exit_code"]) for it in json.loads(pool.ask("jobs", "--all", "--json").stdout)]
    if sorted(jobs) != [(1, "finishes", 0), (2, "crashes", 139), (3, "next", 0)] or not pool.ask("logs", "finishes").stdout:
        return False, f"the pool has forgotten its jobs or their output: {jobs}"
    return True, "the upgraded pool runs a job, and has the old ones on record"


def from_compatible_format(number, ports, folder):
    unpack("data-folders.tar.xz", folder, number)
    unpack("archive.tar.xz", folder, number)
    live, idle = (OldPool(folder / name, folder / "home") for name in ("live", "idle"))
    # Either is evidence enough: m1 is left with the history alone, and m2 with the records.
    shutil.rmtree(live.folder / "m1/records")
    shutil.copy(idle.folder / "m2/history", live.folder / "m2")
    for name in live.ports:
        if not live.refuses(name, f"format {number}", "job 3", "let the job end"):
            return False, f"a folder of format {number} with a live job was not left alone: {live.log(name)}"
    # The era goes on, and its etcd knows these.
    idle.ports = dict(zip(("m0", "m1", "m2"), ports, strict=True))
    for name in idle.ports:
        idle.start(name)
    wait_for("the pool", lambda: all("standing=Member" in idle.log(name) for name in idle.ports))
    return runs_a_job_and_keeps_the_old_ones(folder, idle)


def from_format_1(folder):
    unpack("data-folders.tar.xz", folder)
    unpack("archive.tar.xz", folder)
    live, idle = (OldPool(folder / name, folder / "home") for name in ("live", "idle"))
    if not live.refuses("m0", "format 1", "job 3", "let the job end"):
        return False, f"a folder with a live job was not left alone: {live.log('m0')}"
    (live.folder / "m1/records/3").write_bytes(struct.pack("<QI", len(FORMAT_99), zlib.crc32(FORMAT_99)) + FORMAT_99)
    if not live.refuses("m1", "format 99"):
        return False, f"a folder in an unknown format was not left alone: {live.log('m1')}"

    whole, etcd = contents(idle.folder / "m0"), contents(idle.folder / "m0/seats")
    idle.start("m0")
    wait_for("m0 to say whom it awaits", lambda: "waits for m1, m2" in idle.log("m0"))
    if contents(idle.folder / "m0") != whole:
        return False, "a folder was changed before most coordinators were upgraded"
    if "is in a pool already" not in idle.ask("init").stderr:
        return False, "`init` takes a pool that awaits its upgrade for none"
    if "rebuild" in sys.argv and (rebuilt := idle.ask("rebuild", "--destroyed", "m1,m2")).returncode:
        return False, f"the pool cannot go on without the others: {rebuilt.stderr}"
    idle.start("m1")
    wait_for("the new era", lambda: "following new coordinators" in idle.log("m1"))
    idle.start("m2")
    wait_for("the latecomer", lambda: "standing=Member" in idle.log("m2"))
    if not (verdict := runs_a_job_and_keeps_the_old_ones(folder, idle))[0]:
        return verdict
    return contents(idle.folder / "m0/seats.format-1") == etcd, "etcd's old folder is to be kept whole"


def test(folder):
    holds, line = from_format_1(fresh(folder, "1"))
    for number, ports in PORTS.items():
        if not holds or "rebuild" in sys.argv:
            break
        while cleanups:
            cleanups.pop()()
        holds, line = from_compatible_format(number, ports, fresh(folder, str(number)))
    return holds, line


# The folders name addresses, which must lead to nobody else's programs.
if "inside" not in sys.argv:
    as_root = ["--map-root-user"] if os.geteuid() else []
    os.execvp("unshare", ["unshare", "--net", *as_root, "sh", "-c", 'ip link set lo up && exec "$0" "$@" inside', *sys.argv])
main(test)
