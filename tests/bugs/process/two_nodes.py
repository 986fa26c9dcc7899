"""Runs two_nodes.c under Holdfast, and under stock MPICH on two nodes of a network file system.

Each node is a mount of one folder with the kernel's write-back cache, which keeps writes until a close or sync, as NFS does."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

from harness import Job, build, cleanups, fresh, wait_for

RECORD = 4000000


def need_mounts():
    if os.geteuid() or not shutil.which("mergerfs") or not Path("/dev/fuse").exists():
        print("skipped: this needs root and mergerfs")
        sys.exit(77)
    if "inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", *sys.argv, "inside"])


def start(folder, is_stock, *words):
    """The job, whose `cwd` is rank 0's view of its files."""
    program, home = build(folder, "two_nodes.c", "-pthread"), fresh(folder, "-".join([str(is_stock), *words]))
    (disk := fresh(home, "disk")).joinpath("flag").write_text("0")
    if not is_stock:
        return Job(disk, "-n", 2, "--machines", 2, program, *words)
    nodes = [fresh(home, name) for name in "ab"]
    for node in nodes:
        options = "cache.files=partial,cache.writeback=true,cache.attr=0,cache.entry=0,cache.negative_entry=0,minfreespace=1M"
        server = subprocess.Popen(["mergerfs", "-f", "-o", options, disk, node])
        cleanups.append(lambda node=node, server=server: (subprocess.run(["umount", "--lazy", node], check=False), server.kill()))
        wait_for("the mount", node.is_mount)
    ranks = [word for node in nodes for word in ("-n", 1, "-wdir", node, program, *words, ":")]
    return Job(nodes[0], *ranks[:-1], stock=True, env={"MPIR_CVAR_NUM_CLIQUES": "2"})


def printed(folder, is_stock, case):
    job = start(folder, is_stock, case)
    return job.wait(), job.stdout.split()


def is_whole_at_announcement(folder, is_stock, way, medium):
    job = start(folder, is_stock, way, medium)
    said = job.cwd / "progress" if medium == "log" else job.paths[0]
    job.until("the line", lambda: said.exists() and "ready" in said.read_text(), every=0.0001)
    size = (job.cwd / "history").stat().st_size
    (job.cwd / "taken").touch()
    return job.wait() == 0 and size == RECORD
