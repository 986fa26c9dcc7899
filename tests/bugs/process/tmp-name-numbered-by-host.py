#!/usr/bin/env -S python3 -B
# Bug M5.
"""Ranks that tell their nodes apart by `gethostname` must not silently share a scratch file."""
from harness import Job, Pool, build, fresh, main
from temporary_files import compare, outcome


def test(folder):
    words = "-n", 2, build(folder, "per_node_file.c"), "hostname", fresh(folder, "tmp") / "draft"
    pool = Pool(folder, 3, slots=1, setup=lambda index: f"""exec unshare --uts sh -c 'hostname node{index} && exec "$@"' sh "$@" """)
    found = {"plain": outcome(Job(fresh(folder, "plain"), *words, pool=pool)),
             "rank": outcome(Job(fresh(folder, "own"), "--tmp", "rank", *words, pool=pool)),
             "one host": outcome(Job(fresh(folder, "local"), *words))}
    return compare(found, {"plain": "stopped", "rank": "1", "one host": "1"})


main(test)
