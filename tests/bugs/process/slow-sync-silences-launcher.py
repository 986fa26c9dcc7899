#!/usr/bin/env -S python3 -B
# Bug L842.
"""A launcher that waits 8 s for a sync is not silent, so a standby must not take its job."""
import subprocess

from harness import HOLDFAST, CannotRun, Pool, build, cleanups, fresh, main, stop, wait_for


def test(folder):
    cwd, trace, pool = fresh(folder, "run"), folder / "trace", Pool(folder, machines=3, slots=1)
    (cwd / "restart.txt").write_text("1000\n")
    (cwd / "job.sh").write_text(f"{build(folder, 'resumes.c')}\n")
    slowly = ["strace", "-f", "-b", "execve", "-o", trace, "-e", "trace=syncfs", "-e", "inject=syncfs:delay_enter=8s:when=1"]
    job = subprocess.Popen([*slowly, HOLDFAST, "run", "--pool", pool.addresses(), "-n", "2", "sh", "job.sh"], cwd=cwd, env=pool.env,
                           stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, start_new_session=True)
    cleanups.append(lambda: stop(job))
    seen = []
    wait_for("the job's end", lambda: seen.append(pool.ask("status").stdout) or job.poll() is not None)
    if job.returncode or "DELAYED" not in trace.read_text():
        raise CannotRun(f"no sync was delayed, or the job failed: {job.stderr.read()[-400:]}")
    blamed = [it for it in seen if "silent" in it or "hears nothing" in it]
    return not blamed, f"the pool has said {blamed[:1]}"


main(test)
