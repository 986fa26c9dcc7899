#!/usr/bin/env python3
# Bug E2.
"""However one rank ends the job, a reader that comes late must get all that another had printed before."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

LINES = 150000
BODY = r"""
    FILE *stream = !strcmp(argv[2], "stdout") ? stdout : stderr;
    for (int step = 0; !rank && step < atoi(argv[3]); step++) fprintf(stream, "step %094d\n", step);
    if (!rank) fputs("unfinished", stream);
    fflush(NULL), barrier();
    if (rank) put("ending", ""), !strcmp(argv[1], "crash") ? abort() : MPI_Abort(MPI_COMM_WORLD, 0);
    barrier();
"""


def test(folder):
    program, found = model(folder, BODY), {}
    for how, stream in (("abort", "stdout"), ("crash", "stderr")):
        cwd = fresh(folder, how)
        streams = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL) | {stream: subprocess.PIPE}
        run = subprocess.Popen([HOLDFAST, "run", "--quiet", "--log-budget", "256M", "-n", "2", program, how, stream, str(LINES)],
                               cwd=cwd, start_new_session=True, **streams)
        cleanups.append(lambda run=run: stop(run))
        wait_for("the end", (cwd / "ending").exists)
        time.sleep(3)
        text = getattr(run, stream).read()
        found[how] = (run.wait(), text.count(b"step "), text.count(b"unfinished"))
    return found == {"abort": (0, LINES, 1), "crash": (134, LINES, 1)}, f"the codes, lines of {LINES} and last words are {found}"


main(test)
