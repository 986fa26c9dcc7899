#!/usr/bin/env -S python3 -B
# Bug M5.
"""A scratch file that the child of each node's first rank writes must stop the job, unless `--tmp` says whose it is.
Children that only read a common file, or make names of their own, need no option."""
from concurrent.futures import ThreadPoolExecutor

from harness import Job, build, fresh, main
from temporary_files import compare, outcome

APPENDS = "printf x >> $FILE"
ORDINARY = """echo 'int main() {}' | cc -x c -o $FILE.$$ - && name=$(mktemp) && echo x > $name && rm $name && cat <> $FILE > /dev/null &&
python3 -c 'import tempfile; tempfile.NamedTemporaryFile().write(b"x")'"""
# The child's command, the options, and the outcome. The file is there, and empty.
CASES = {
    "appends": (APPENDS, [], "stopped"),
    "replaces": ("echo > $FILE.$$ && mv $FILE.$$ $FILE", [], "stopped"),
    "updates": ("printf x 1<> $FILE", [], "stopped"),
    "own": (APPENDS, ["--tmp", "rank"], "1"),
    "shared": (APPENDS, ["--tmp", "shared"], "2"),
    "ordinary": (ORDINARY, [], "0"),
}


def test(folder):
    program = build(folder, "per_node_file.c")

    def run(name):
        command, options, _ = CASES[name]
        (file := fresh(folder, f"{name}-tmp") / "draft").touch()
        return name, outcome(Job(fresh(folder, name), *options, "-n", 2, program, f"child {command}", file))

    with ThreadPoolExecutor(3) as threads:
        return compare(dict(threads.map(run, CASES)), {name: case[2] for name, case in CASES.items()})


main(test)
