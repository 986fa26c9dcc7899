#!/usr/bin/env -S python3 -B
# Bug V8.
"""A rank must find what its child has written, though the launcher's mount caches names and sizes as NFS does."""
import os
import shutil
import subprocess
import sys

from harness import HOLDFAST, Pool, build, fresh, main

ON_CACHING_MOUNT = """folder=$1; shift
bindfs -f -o negative_timeout=60,entry_timeout=60,attr_timeout=60 "$folder" "$folder" & server=$!
for try in $(seq 100); do mountpoint -q "$folder" && break; sleep 0.1; done
mountpoint -q "$folder" || exit 77
(cd "$folder" && timeout 60 "$@"); code=$?
umount -l "$folder"; kill $server 2> /dev/null; exit $code"""


def test(folder):
    job = [HOLDFAST, "run", "-n", "2", build(folder, "views.c", "-pthread"), "rank-seeks-childs-file", "pipe"]
    pool = Pool(folder, machines=3, slots=1)
    done = subprocess.run(["unshare", "-m", "sh", "-c", ON_CACHING_MOUNT, "sh", fresh(folder, "job"), *job], text=True, check=False,
                          env=pool.env | {"HOLDFAST_POOL": pool.addresses()}, stdin=subprocess.DEVNULL, capture_output=True)
    if done.returncode == 77:
        sys.exit(77)
    return (done.returncode, done.stdout) == (0, "0 stale\n"), f"code {done.returncode}: {done.stdout.strip() or done.stderr[-300:]}"


if os.geteuid() or not shutil.which("bindfs"):
    sys.exit(77)
main(test)
