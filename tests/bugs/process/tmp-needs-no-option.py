#!/usr/bin/env -S python3 -B
# Bug M5.
"""The usual uses of temporary files need no `--tmp`. With `--tmp rank` a rank's script, commands and children see what it sees."""
from harness import Job, build, fresh, main
from temporary_files import compare, outcome

SCRIPT = """set -e; mkdir $TMPDIR/work; cd $TMPDIR/work; echo $PMI_RANK > input; "$0" own < input > log
test "$(cat log)" = "$PMI_RANK $PMI_RANK $PMI_RANK"; cd ..; rm -r work; echo right"""


def test(folder):
    program, env = build(folder, "usual_temporary_files.c"), {"TMPDIR": str(fresh(folder, "tmp"))}
    usual = Job(fresh(folder, "usual"), "-n", 3, program, "usual", env=env)
    own = Job(fresh(folder, "own"), "--tmp", "rank", "--allow-read", program, "-n", 3, "sh", "-c", SCRIPT, program, env=env)
    found = {"usual": outcome(usual), "own": outcome(own), "left": "have left" in own.stderr}
    return compare(found, {"usual": "right", "own": "right", "left": False})


main(test)
