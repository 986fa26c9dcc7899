# L112: with an archive, a command's file calls failed with `EINTR`

**How it showed.** Four Python processes with a 20 ms timer made 240 folders, and 39 calls raised `InterruptedError`. A local disk never gives that.

**Cause.** A signal interrupts a call until [the supervisor](l40-restart-repeats-commands.md) has taken it, and that took none while the launcher logged another.

**Fix.** It takes up to 256 calls as they come. Then 2 of those 240 failed, on a busy host.

**Still open.** The moment until the supervisor runs, and all of the wait before Linux 5.19. Seccomp has no way to close that. It takes a handler without `SA_RESTART`, and a call that is not retried.
Without the supervisor `restart` would give wrong files with code 0, which is worse than an error.

**Tests.** In `tests/bugs/process`: `command-calls-interrupted.py`, and `command-calls-amid-signals.sh`, which is expected to fail.
