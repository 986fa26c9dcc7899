# M24: a command that is written to finds later files

**How it showed.** A program that rewrites one data file for each frame, and tells a command through `popen(…, "w")` to plot it, got the last frame every time, with code 0.

**Cause.** The first fix of [M12](m12-children.md) ran such a command only at `pclose`, so that neither a replay nor a new launcher ran it twice.

**Fix.** The command starts at the launcher at once (`files/src/service/commands.rs`). Each write is a request, which the launcher sees once, and which is answered when the command's pipe
has taken it. The exception for gnuplot is gone. A launcher that does not know the command answers `ESRCH`: the rank says so, drops the rest of the input, goes on, and exits with 1.

**Tests.** `filter-runs-too-late.py`, and `running-filter-is-lost.py`, which kills the rank and then the launcher.

**Cost.** A round trip for each flush, or 256 KiB. Three new requests. The command's output is printed when it ends.
A write to one that has ended fails with `EPIPE`, but raises no signal.

**Narrowed for `restart`.** A set waits for filters to be closed, until they or its wait are 30 s old (`restart-amid-filter.py`). That delays the sets of a job whose filter stays open by 30 s, once.

**Open.** A filter that is open when its launcher is lost used to survive that, and no longer does (`filter-lost-with-launcher.py`). Starting it again would double
what it has appended, or give a shell the second half of its script.

**Attacked** only by reading, which found nothing more.

**Attacked.** A filter that was followed by a long command gave a set that needed `--force` ([L320](l320-set-amid-command-after-filter.md), fixed).
