#!/usr/bin/env python3
# Bug E3.
"""A command has its rank's settings for the loader, without Holdfast's own or an MPI tool, and lacks what the rank lacks."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = 'system("echo ${OLD-unset} $KEPT $LD_BIND_NOT $LD_LIBRARY_PATH ${LD_PRELOAD%%:*}"), await("go");'
TOOL = "int PMPI_Abort(int, int); int MPI_Abort(int comm, int code) { return PMPI_Abort(comm, code); }"


def test(folder):
    program, tool = model(folder, BODY), folder / "bin/tool.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-Wl,-z,now", "-o", tool, "-xc", "-"], input=TOOL, text=True, check=True)
    settings = ["LD_BIND_NOT=1", "LD_LIBRARY_PATH=/opt/new", f"LD_PRELOAD={tool}:libm.so.6"]
    text = f"unset OLD; LD_BIND_NOT=1 LD_LIBRARY_PATH=/opt/new:$LD_LIBRARY_PATH LD_PRELOAD=$LD_PRELOAD:libm.so.6 {program}"
    cases = [([script(folder / "bin", text)], "/opt/new:/opt/old"),
             ([*(f"--env={it}" for it in settings), "env", "-u", "OLD", program], "/opt/new")]
    for index, (words, path) in enumerate(cases):
        job = Job(fresh(folder, f"run{index}"), "-n", 1, *words, env={"OLD": "1", "KEPT": "kept", "LD_LIBRARY_PATH": "/opt/old"})
        job.until("the command has run", lambda job=job: job.stdout)
        job.kill_rank(0)
        (job.cwd / "go").touch()
        if (job.wait(), job.stdout) != (0, f"unset kept 1 {path} libm.so.6\n"):
            return False, f"{words} gives code {job.process.poll()} and {job.stdout!r}: {job.last_words()}"
    return True, "the commands have their ranks' variables"


main(test)
