#!/usr/bin/env -S python3 -B
# Bug E42.
"""A rank and its background work write one log at once, and the rank reads on in its input, while launchers are killed."""
from harness import Job, Pool, fresh, main
from short_models import model, script

BODY = r"""char line[8] = "";
    system("(i=0; until [ -e end ]; do echo tool $i; i=$((i + 1)); sleep .002; done; echo $i > count) &");
    while (access("end", F_OK)) for (int step = 0; step < 20; step++) read(3, line, 7), dprintf(1, "rank %s", line);
"""


def test(folder):
    pool, cwd = Pool(folder, 1, 1), fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"seq -w 0 999999 > deck; exec {model(folder, BODY)} 3< deck > log"), pool=pool)
    log = cwd / "log"

    def await_progress():
        count = log.read_text().count("rank") if log.exists() else 0
        job.until("the rank goes on", lambda: log.exists() and log.read_text().count("rank") > count + 30)

    for _ in range(5):
        await_progress()
        job.process.kill()
        job.attach(pool)
    await_progress()
    (cwd / "end").touch()
    code, lines = job.wait(), log.read_text().splitlines()
    ranks, tools = ([line for line in lines if line.startswith(word)] for word in ("rank", "tool"))
    is_whole = ranks == [f"rank {it:06}" for it in range(len(lines) - len(tools))]
    holds = code == 0 and is_whole and tools == [f"tool {it}" for it in range(int((cwd / "count").read_text()))]
    return holds, f"code {code}, {len(ranks)} and {len(tools)} of {len(lines)} lines; the rank's are whole: {is_whole}"


main(test)
