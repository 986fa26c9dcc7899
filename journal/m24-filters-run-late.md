# M24: a command that is written to finds later files

**How it showed.** A program that rewrites one data file for each frame, and tells a command through `popen(…, "w")` to plot it, got the last frame every time, with code 0.

**Cause.** Since [M12](m12-children.md) such a command runs only at `pclose`, so that neither a replay nor a new launcher runs it twice.

**Fix, in part.** gnuplot, the usual such command, is an ordinary child again (`tests/bugs/process/gnuplot-runs-too-late.py`). For any other, stderr says when it runs.

**Cost.** What is open of M12 holds for gnuplot too: it runs on the rank's machine, and again on a replay.

**Open.** Other commands that read files as they are told to, such as a shell (`filter-runs-too-late.py`, expected to fail). A fix must feed a running command at the launcher,
which would be lost with that launcher; none has been built. M12's fix is kept for them, since without it any lost rank doubles what they append.
