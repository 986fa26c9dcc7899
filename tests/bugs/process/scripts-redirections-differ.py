#!/usr/bin/env -S python3 -B
# Bug I192.
"""A script's closed stdout, and a redirection that its program opens again, must act as under MPICH."""
from harness import CannotRun, Job, build, fresh, main, stock

SCRIPTS = {"closed": "$0 out >&-; true",
           "stderr": "echo old >out; $0 /dev/stderr 2>>out; true",
           "numbered": "exec 3>out; $0 /dev/fd/3; echo next >&3"}


def test(folder):
    program, wrong = build(folder, "reopens_redirection.c"), []
    for name, text in SCRIPTS.items():
        script = folder / f"{name}.sh"
        script.write_text("#!/bin/sh\n" + text.replace("$0", str(program)) + "\n")
        script.chmod(0o755)
        if not (theirs := stock(fresh(folder, f"stock-{name}"), "-n", 1, script)):
            raise CannotRun("MPICH is not installed")
        ours = Job(fresh(folder, name), "-n", 1, script)
        wanted, found = [(job.wait(), job.stdout, (job.cwd / "out").read_text()) for job in (theirs, ours)]
        if found != wanted:
            wrong.append(f"{name}: {found} for {wanted}")
    return not wrong, "; ".join(wrong) or "all is as under MPICH"


main(test)
