#!/usr/bin/env -S python3 -B
# Bug I223. Expected to fail.
"""A rank under Valgrind must replay from its start, although Valgrind reads its settings and makes temporary files without libc."""
from harness import HERE, Job, build, fresh, main

PROGRAM = '#include "steps.h"\nint main(void) { return MPI_Init(0, 0), hold(), MPI_Finalize(); }\n'


def test(folder):
    (source := folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, source, f"-I{HERE}"), fresh(folder, "run")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "valgrind", "--tool=none", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0)
    (cwd / "hold").unlink()
    job.until("it ends or halts", lambda: job.process.poll() is not None or "without libc" in job.stderr)
    return (job.wait(5), job.stdout) == (0, "holding\n"), f"code {job.process.poll()}: {job.last_words()}"


main(test)
