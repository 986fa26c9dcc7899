#!/usr/bin/env python3
# Bug X13.
"""At its end a job must not kill a process that has nothing to do with it, but has been given the id of one of its old commands.

It runs in a pid namespace of its own, where the next id can be chosen; on a busy computer ids come round by themselves."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "background_command.c")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, program, pool=Pool(folder, machines=3, slots=1))
    job.until("its command is over", lambda: (job.cwd / "over").exists())
    time.sleep(1)
    old = int((job.cwd / "group").read_text())

    def start(pid):
        Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
        process = subprocess.Popen(["sleep", "100"], start_new_session=True)
        cleanups.append(process.kill)
        return process

    try:
        os.killpg(old, 0)
        return True, "the command's id is still taken, so nobody else can get it"
    except ProcessLookupError:
        pass
    stranger = wait_for("a process with that id", lambda: (it := start(old)).pid == old and it, 5)
    control = start(old + 5000)
    hold.unlink()
    if job.wait() != 0:
        raise CannotRun(f"the job failed: {job.last_words()}")
    time.sleep(0.5)
    if control.poll() is not None:
        raise CannotRun("the process with another id ended too")
    if stranger.poll() is None:
        return True, "the process that had been given the command's id lives on"
    return False, f"when the job ended, an unrelated `sleep` with the id of a finished command died of signal {-stranger.poll()}"


if os.environ.get("IN_PID_NAMESPACE"):
    main(test)
# The shell is the namespace's first process, and collects orphans as init does.
prefix = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
if subprocess.run([*prefix, "true"], capture_output=True).returncode:
    print("COULD NOT RUN: this needs a pid namespace; run it as root")
    sys.exit(77)
command = [*prefix, "sh", "-c", '"$@"; exit $?', "sh", sys.executable, __file__]
sys.exit(subprocess.run(command, env={**os.environ, "IN_PID_NAMESPACE": "1"}).returncode)
