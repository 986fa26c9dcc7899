#!/usr/bin/env python3
# Bug M11.
"""A deadlock and a signal must end a wait for a lock, also on a replay. Other programs must meet a rank's lock under any launcher."""
import fcntl
import sys
sys.dont_write_bytecode = True
from harness import *


def is_locked(file, byte):
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
    except OSError:
        return True
    fcntl.lockf(file, fcntl.LOCK_UN, 1, byte)
    return False


def test(folder):
    program, pool = build(folder, "waits_for_locks.c"), Pool(folder, machines=3, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    file = open(hold.parent / "locked", "w")
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
    job = Job(hold.parent, "-n", 2, "--checkpoint-every", "600s", program, pool=pool)
    job.where(1)
    time.sleep(2)
    if job.stdout:
        return False, "a rank has taken another program's lock"
    fcntl.lockf(file, fcntl.LOCK_UN, 1, 1)
    deadline = time.time() + 20
    job.until("it holds", lambda: "holding" in job.stdout or time.time() > deadline)
    if (found := (job.stdout, is_locked(file, 0), is_locked(file, 1))) != ("holding\n", True, False):
        return False, f"stdout, and whether two bytes are locked: {found}"
    job.kill_rank(1)
    job.process.kill()
    job.process.wait()
    attached = subprocess.Popen([HOLDFAST, "attach", "--pool", pool.addresses()], cwd=job.cwd, env=pool.env, text=True,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, start_new_session=True)
    cleanups.append(lambda: stop(attached))
    # The kernel's list shows the lock, which an attempt to take it could keep from the launcher.
    inode, deadline = f":{os.fstat(file.fileno()).st_ino} 0 0", time.time() + 20
    is_taken = lambda: inode in Path("/proc/locks").read_text()
    wait_for("a verdict", lambda: is_taken() or time.time() > deadline)
    was_taken = is_taken()
    hold.unlink()
    printed = attached.communicate(timeout=40)[0].replace("holding\n", "")
    return (was_taken, attached.returncode, printed) == (True, 0, "1 1 1\n"), \
        f"locked again: {was_taken}; exit code {attached.returncode} and {printed!r}"


main(test)
