#!/usr/bin/env python3
# Bug H41.
"""Of two launchers that attach at once, the one that makes way exits with 75, or says why it cannot attach."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    pool = Pool(folder, machines=3, slots=1)
    job = Job(hold.parent, "-n", 1, compile_cases(folder), "version", pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    command, launchers = [HOLDFAST, "attach", "--pool", pool.addresses(), "1"], []
    for number in range(60):
        launchers.append(launcher := subprocess.Popen(command, cwd=job.cwd, env=pool.env, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                                                      stderr=subprocess.DEVNULL, start_new_session=True))
        cleanups.append(lambda launcher=launcher: stop(launcher))
        time.sleep(0.002 * number)
    codes = {launcher.poll() for launcher in launchers} - {None}
    return codes <= {1, 75}, f"those that have left gave {sorted(codes)}"


main(test)
