#!/usr/bin/env -S python3 -B
# Bug I221.
"""Under Valgrind and ThreadSanitizer too, a replay on another machine gets the first answers to its lookups."""
from harness import HERE, Job, build, fresh, main
from name_services import lose_machine, pool_with_own_names

PROGRAM = r"""#include "steps.h"
#include <pwd.h>
int main(void) {
    MPI_Init(0, 0);
    char *user = getpwuid(5001)->pw_name;
    long id = gethostid();
    hold();
    printf("%s %ld %ld\n", user, id >> 8 & 255, id ^ gethostid());
    return MPI_Finalize();
}
"""


def test(folder):
    (source := folder / "model.c").write_text(PROGRAM)
    wrong = []
    for name, flags, tool in ("sanitizer", ["-fsanitize=thread"], []), ("valgrind", [], ["valgrind", "--command-line-only=yes", "--tool=none"]):
        program = build(folder, source, f"-I{HERE}", *flags)
        pool, cwd = pool_with_own_names(place := fresh(folder, name)), fresh(place, "run")
        (cwd / "hold").touch()
        # Valgrind's own files would stop the replay (I223), but in a folder of this name they are their machine's.
        job = Job(cwd, "-n", 1, *tool, program, pool=pool, env={"TMPDIR": str(fresh(place, "__pycache__"))})
        machine = lose_machine(pool, job, is_saved=False)
        if (job.wait(), job.stdout) != (0, f"holding\nuser{machine} {machine + 1} 0\n"):
            wrong.append(f"{name}: code {job.process.poll()}, {job.stdout!r}, {job.last_words()}")
        pool.close()
    return not wrong, "; ".join(wrong) or "each replay has got the first answers"


main(test)
