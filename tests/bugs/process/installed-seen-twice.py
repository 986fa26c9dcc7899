#!/usr/bin/env python3
# Bug R12.
"""However a rank has looked at an installed name, it sees the same after a restore, or waits and names it until it does."""
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main

INSTALLED = "/usr/local/share"
WAYS = ["thread", "size", "rights", "absent", "missing", "listing", "link", "child", "long", "harmless"]


def install(path, version):
    if path.name in ("listing", "harmless"):
        path.mkdir(exist_ok=True)
        path /= "absent"
    path.unlink(missing_ok=True)
    if path.name == "link":
        path.symlink_to(str(version))
    elif path.name == "rights":
        path.touch(0o755 if version == 1 else 0o644)
    elif path.name == "long":
        with open(path, "wb") as file:
            file.write(bytes(65536) + bytes([version]))
            file.truncate(257 << 20)
    elif (path.name, version) not in (("absent", 1), ("missing", 2)):
        path.write_text(f"exit {version}" if path.name == "child" else str(version) * version)


def is_named(job, way):
    return f"{INSTALLED}/{way}" in str(job.events("paused"))


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True, check=False).returncode:
        print("skipped: this needs mount namespaces")
        sys.exit(77)

    def setup(index):
        own = fresh(folder, f"m{index}")
        for way in WAYS:
            install(own / way, 1 if index == 3 else 2)
        return f"mount --bind {own} {INSTALLED}"

    # Only m3 has slots at first, and only m4 after its loss.
    program, pool, jobs = build(folder, "looks_at_installed.c", "-pthread"), Pool(folder, machines=3, slots=0, setup=setup), {}
    pool.slots = len(WAYS) + 1
    pool.add()
    for way in WAYS:
        (fresh(folder, way) / "hold").touch()
        ranks = 2 if way == "thread" else 1
        jobs[way] = Job(folder / way, "-n", ranks, "--checkpoint-every", "500ms", program, way, f"{INSTALLED}/{way}", pool=pool)
    for job in jobs.values():
        job.until("it holds", lambda job=job: "holding" in job.stdout)
    for job, saved in [(job, len(job.events("saved", rank=0))) for job in jobs.values()]:
        job.until("later checkpoints", lambda job=job, saved=saved: len(job.events("saved", rank=0)) >= saved + 2)
    pool.crash("m3")
    pool.add()
    # A checkpoint there must not take the new listing for an upgrade.
    listing = jobs["listing"]
    listing.until_event("restored")
    saved = len(listing.events("saved"))
    listing.until("checkpoints on m4", lambda: len(listing.events("saved")) >= saved + 2)
    for job in jobs.values():
        (job.cwd / "hold").unlink()
    for way, job in jobs.items():
        job.until(f"the end of {way}, or its pause", lambda job=job, way=way: job.process.poll() is not None or is_named(job, way), 90)
        install(folder / "m4" / way, 1)
    found = {way: (job.wait(), job.stdout.split()[-1], is_named(job, way)) for way, job in jobs.items()}
    wrong = {way: it for way, it in found.items() if it != (0, "same", way != "harmless")}
    return not wrong, f"code, second look and pause, where they are wrong: {wrong}"


main(test)
