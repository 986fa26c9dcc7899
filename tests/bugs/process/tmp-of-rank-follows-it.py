#!/usr/bin/env -S python3 -B
# Bug M5.
"""With `--tmp rank`, a rank keeps its files through a restore, `attach` and `restart`, on machines that lack the launcher's `/var/tmp`."""
import os
import subprocess

from harness import HOLDFAST, Job, Pool, build, fresh, main
from temporary_files import remove_what_is_left


def test(folder):
    os.environ["HOLDFAST_STATE_DIR"] = str(folder / "state")
    program, found = build(folder, "per_node_file.c"), {}
    pool = Pool(folder, machines=3, slots=1, setup=lambda _: "mount -t tmpfs own /var/tmp")
    for number, last in enumerate([["attach", "1"], ["restart", folder / "archive2"]], 1):
        (cwd := fresh(folder, last[0])).joinpath("hold").touch()
        job = Job(cwd, "--tmp", "rank", "-n", 2, "--checkpoint-every", "300ms", "--archive", folder / f"archive{number}",
                  "--archive-every", "300ms", program, "sh printf x >> $FILE", "/var/tmp/draft", pool=pool)
        job.until("it holds", lambda job=job: "holding" in job.stdout and job.events("archived"))
        job.kill_rank(0)
        job.process.terminate() if last[0] == "attach" else pool.ask("cancel", number)
        job.wait()
        (cwd / "hold").unlink()
        done = subprocess.run([HOLDFAST, last[0], "--pool", pool.addresses(), last[1]], cwd=cwd, env=pool.env,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)
        remove_what_is_left(done.stderr)
        found[last[0]] = done.stdout.split()[-1:] if done.returncode == 0 else done.stderr[-400:]
    return found == {"attach": ["1"], "restart": ["1"]}, f"the sizes of rank 0's file: {found}"


main(test)
