#!/usr/bin/env python3
# Bug L41.
"""Rank 0 reads a file on its standard input. After `attach` it must get the rest, each byte once, or the job must not end with code 0."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

SIZE = 5 << 20


def run(folder, name, program, pool, later_input):
    (hold := fresh(folder, name) / "hold").touch()
    job = Job(hold.parent, "-n", 1, program, "input", pool=pool, stdin=open(folder / "input"))
    job.until("it holds", lambda: "holding\n" in job.stdout)
    job.process.terminate()
    job.wait()
    hold.unlink()
    command = [HOLDFAST, "attach", "--pool", pool.addresses(), str(job.events("accepted")[0]["job"])]
    done = subprocess.run(command, cwd=job.cwd, env=pool.env, stdin=open(later_input), capture_output=True, text=True, timeout=60)
    return [f"with {name} as its input, `attach` exited with 0 and {done.stdout!r}"] * (done.returncode == 0 and done.stdout != f"result {SIZE}\n")


def test(folder):
    (folder / "input").write_bytes(bytes(SIZE))
    program, pool = compile_cases(folder), Pool(folder, machines=3, slots=1)
    wrong = run(folder, "nothing", program, pool, os.devnull) + run(folder, "the-same-file", program, pool, folder / "input")
    return not wrong, "; ".join([*wrong, f"the file has {SIZE} bytes"])


main(test)
