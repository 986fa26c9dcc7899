#!/usr/bin/env python3
# Bug X2.
"""A job uses up the launcher's descriptors during its first system(). Its later commands must still be confined."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    command = (f"cat {lab.key}; echo changed >> {lab.profile}; "
               "for token in $TMPDIR/holdfast-pool-*/*/token; do test -s $token && cat $token > /dev/null && echo got-secret; done")
    # The limit only makes it quick. With a higher one the job opens more files.
    limited = ["prlimit", "--nofile=2048:2048"]
    leaks = lambda text: (["a command read ~/.ssh/key"] * (lab.canary in text)
                          + ["a command changed ~/.profile"] * ("changed" in lab.profile.read_text())
                          + ["a command read the pool's secret"] * ("got-secret" in text))
    control = lab.run("run", "-n", 4, lab.probe, "system", command, before=limited)
    need("system: status" in control, "the job does not run: " + control[-300:])
    need(not leaks(control), "this kernel does not confine even a plain command")
    return leaks(lab.run("run", "-n", 4, lab.probe, "fill", "starved", "true", "release", "system", command, before=limited))


main(test, "commands stay confined after the launcher has run out of descriptors")
