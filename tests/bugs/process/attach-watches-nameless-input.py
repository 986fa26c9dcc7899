#!/usr/bin/env -S python3 -B
# Bug E201.
"""The job stops if what a command has left running reads its rank's nameless input, also without a launcher or under a later one."""
from harness import Job, Pool, fresh, main, wait_for
from short_models import model, script

BODY = r"""system("(until [ -e go ]; do sleep .02; done; read x <&8; touch done; until [ -e ends ]; do sleep .02; done) > /dev/null 2>&1 &");
    put("begun", ""), await("on"), read(8, &argc, 2);
"""


def test(folder):
    pool, program, wrong = Pool(folder, 1, 1), model(folder, BODY), []
    for name in "ended", "running":
        cwd = fresh(folder, name)
        job = Job(cwd, "-n", 1, script(cwd, f"seq 5 > data; exec 8< data; rm data; exec {program}"), pool=pool)
        job.until("the command has returned", (cwd / "begun").exists)
        if name == "ended":
            job.process.terminate(), job.wait()
            (cwd / "go").touch(), (cwd / "ends").touch()
            wait_for("the work to end", lambda cwd=cwd: (cwd / "done").exists() and not list(cwd.rglob("*.left")))
            job.attach(pool, waits=False)
        else:
            job.attach(pool)
            (cwd / "go").touch()
            wait_for("the read", (cwd / "done").exists)
        (cwd / "on").touch()
        if (code := job.wait()) != 1 or "without a name" not in job.stderr:
            wrong.append(f"{name}: code {code}, {job.last_words()}")
        (cwd / "ends").touch()
    return not wrong, "; ".join(wrong) or "both have stopped"


main(test)
