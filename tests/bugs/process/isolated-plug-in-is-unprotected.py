#!/usr/bin/env -S python3 -B
# Bug I171.
"""Calls that are looked up in libc itself, as by a plug-in of `RTLD_DEEPBIND`, must be protected like any other."""
from harness import fresh, main
from isolating import outlives_kill, verdict
from other_glibc import before_2_30, since_2_41

CASES = ("deepbind", "popen"), ("deepbind", "system"), ("deepbind", "clocks"), ("plain", "handle")


def test(folder):
    runs = ("own", [], False), ("saved", [], True), ("old", before_2_30(), False), ("new", since_2_41(), False)
    return verdict([f"{name}: {it}" for name, *rest in runs for it in outlives_kill(fresh(folder, name), CASES, *rest)])


main(test)
