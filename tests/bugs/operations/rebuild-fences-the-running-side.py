#!/usr/bin/env python3
# Bug L114.
"""On the far side of a cut the user declares the coordinators destroyed, while they run the job on with its launcher. The cut heals, and
the job is cancelled from a computer without its records. The old side must be fenced: its launcher ends, and the pool is one."""
import subprocess
import sys

sys.dont_write_bytecode = True
from rig import HOLDFAST, OFTEN, PORT, Missed, main, need, within


def scenario(pool):
    pool.found(5, slots=1)
    job = pool.run(2, 1000000, 10000, program="chain", options=OFTEN)
    job.await_saved(2)
    far = sorted(set(pool.alive) - {machine for machine, _ in job.places().values()})[0]
    pool.split_off([far])
    need("the far side to miss its majority", lambda: '"majority":false' in pool.ask_on(far, "status", "--json").stdout)
    need("the rebuilding", lambda: pool.ask_on(far, "rebuild", "--destroyed", ",".join(set(pool.alive) - {far})).returncode == 0)
    if not job.moves(30):
        raise Missed("the launcher's side does not run the job")
    pool.heal(far)
    hide = 'mount -t tmpfs none "$1" && mount -t tmpfs none "$HOLDFAST_STATE_DIR" && shift && exec "$@"'
    (pool.folder / "state").mkdir(exist_ok=True)
    cancel = ["ip", "netns", "exec", pool.hub, "unshare", "--mount", "sh", "-c", hide, "sh", job.directory,
              HOLDFAST, "cancel", "--pool", f"{pool.address[far]}:{PORT}", "1"]
    need("the job to be cancelled", lambda: subprocess.run(cancel, env=pool.env, timeout=150).returncode == 0)
    if job.wait(60) is None:
        return False, f"a minute after `cancel` returned 0, the job {'still prints' if job.moves(5) else 'has its launcher'}"
    is_whole = within(90, lambda: len(pool.machines()) == 5)
    return is_whole, f"the launcher ended with {job.code()}, and the pool is {'one' if is_whole else 'not one'}"


main(scenario)
