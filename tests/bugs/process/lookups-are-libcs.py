#!/usr/bin/env -S python3 -B
# Bug I220.
"""Another process makes a rank's lookups. Each kind must give what libc does, on a made-up /etc, and on an old and a new glibc."""
import os
import sys
from subprocess import run

import other_glibc
from harness import HOLDFAST, Job, build, fresh, main

if "LOOKUPS_ARE_APART" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "LOOKUPS_ARE_APART": "1"})

CROWD = ",".join(f"sailor{it}" for it in range(9000))
FILES = {
    "passwd": "root:x:0:0:root:/nonexistent:/bin/sh\nocean:x:5001:5002:The Ocean:/home/ocean:/bin/false",
    "group": f"root:x:0:\nsea:x:5002:\ncrowd:x:5003:ocean,{CROWD}",
    "hosts": "127.0.0.1 localhost\n127.0.9.1 buoy.example buoy\n::9 buoy6",
    "services": "echo 7/tcp ping\necho 7/udp",
    "protocols": "tcp 6 TCP",
    "networks": "sea 127.0.9.0 ocean",
    "rpc": "nfs 100003 nfsprog",
    "aliases": "crew: ocean, root",
    "netgroup": "fleet (buoy,,) (ship,ocean,)",
    "ethers": "2:0:0:0:0:9 buoy",
}


def test(folder):
    programs = [build(folder, "lookups.c", *flags).rename(folder / name)
                for name, flags in (("own", []), ("old", other_glibc.before_2_30()), ("new", other_glibc.since_2_41()))]
    etc = fresh(folder, "etc")
    (etc / "nsswitch.conf").write_text("".join(f"{name}: files\n" for name in FILES))
    for name, text in FILES.items():
        (etc / name).write_text(text + "\n")
    run(["mount", "--bind", etc, "/etc"], check=True)
    right = run([programs[0]], env={"LD_LIBRARY_PATH": HOLDFAST.parent.parent / "lib"}, capture_output=True, text=True, check=True).stdout
    for program in programs:
        job = Job(fresh(folder, f"run-{program.name}"), "-n", 1, program)
        if (job.wait(), job.stdout) != (0, right):
            lines = [(ours[:100], libcs[:100]) for ours, libcs in zip(job.stdout.splitlines(), right.splitlines(), strict=False) if ours != libcs]
            return False, f"on the {program.name} glibc, code {job.process.poll()} and {lines}: {job.last_words()}"
    return True, f"all {len(right.splitlines())} lines are libc's"


main(test)
