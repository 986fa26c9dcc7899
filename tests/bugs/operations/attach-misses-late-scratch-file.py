#!/usr/bin/env python3
# Bug A107.
"""A command makes scratch files while its job has no launcher. `attach` must refuse while one is lost, and only then (P77)."""
import signal

from desk import PRELUDE, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { system(argv[1]), system("rm -r $TMPDIR/late-kept $TMPDIR/renamed"); }'
COMMAND = """touch begun; while ! test -e go; do sleep 0.05; done; cd $TMPDIR
mkdir folder; echo 1 | tee late-kept late-spent folder/late-moved > /dev/null; rm late-spent; mv folder renamed
echo 2> /dev/null > absent/late-failed; touch $OLDPWD/made"""


def find(desk, name):
    """With `--tmp rank` it lies in a folder of the rank's own."""
    own = [it / desk.root.relative_to(top) for top in desk.root.parents for it in top.glob("holdfast-tmp-*/0")]
    return next(path for root in (desk.root, *own) for path in root.rglob(name))


def scenario(desk):
    pool, model, wrong = desk.found(), desk.build("model", SOURCE), []
    for number, options in enumerate([["--tmp=rank"], []], 1):
        job = desk.start("run", pool, "-n", 1, *options, model, COMMAND)
        job.until("the command", (desk.work / "begun").exists)
        job.stop(signal.SIGTERM)
        (desk.work / "go").touch()
        need("its files", (desk.work / "made").exists)
        kept, moved = find(desk, "late-kept"), find(desk, "late-moved")
        kept.unlink(), moved.unlink()
        job = desk.start("attach", pool, number)
        if job.wait() == 0 or "late-kept is gone, like 1 more" not in job.said():
            return False, f"with {options}, `attach` has code {job.code()}: {job.said(1)}"
        kept.touch(), moved.touch()
        job = desk.start("attach", pool, number)
        if job.wait() != 0:
            wrong.append(f"with {options} and the files back, `attach` has code {job.code()}: {job.said(1)}")
        for name in "begun", "go", "made":
            (desk.work / name).unlink()
    return not wrong, "; ".join(wrong) or "it refused until the files were back"


main(scenario)
