#!/usr/bin/env python3
# Bug L550.
"""Rank 0 has yet to read its pipe, of which a script has read a line. An `attach` with an empty pipe, or with that line
again, must leave the job waiting, and one with the rest must finish it."""
import sys
sys.dont_write_bytecode = True
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    long sum = 0, term;
    MPI_Init(&argc, &argv);
    puts("holding"), fflush(stdout);
    while (!access("hold", F_OK)) usleep(10000);
    while (scanf("%ld", &term) == 1) sum += term;
    printf("%ld\n", sum);
    return MPI_Finalize();
}
"""
REST = "".join(f"{number}\n" for number in range(2000))


def test(folder):
    (source := folder / "sum.c").write_text(SOURCE)
    (script := folder / "wrapper.sh").write_text('#!/bin/sh\nread title\nexec "$@"\n'), script.chmod(0o755)
    (hold := fresh(folder, "run") / "hold").touch()
    program, pool = build(folder, source), Pool(folder, machines=3, slots=1)
    reader, writer = os.pipe()
    os.write(writer, f"7\n{REST}".encode()), os.close(writer)
    job = Job(hold.parent, "-n", 1, script, program, pool=pool, stdin=reader)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.process.terminate(), job.wait(), hold.unlink()
    command, place = [HOLDFAST, "attach", "--pool", pool.addresses(), "1"], dict(cwd=job.cwd, env=pool.env, text=True)
    done = [subprocess.run(command, **place, input=it, capture_output=True, timeout=60) for it in ("", f"7\n{REST}", REST)]
    codes, stdout = [it.returncode for it in done], "".join(it.stdout for it in done)
    return (codes, stdout) == ([75, 75, 0], f"{sum(range(2000))}\n"), f"codes {codes}, stdout {stdout!r}"


main(test)
