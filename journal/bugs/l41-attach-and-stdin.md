# L41: after `attach`, standard input is cut short or read twice

**How it shows.** Of 5 MiB on standard input a rank read 1 MiB after a plain `attach`, and 6 MiB after `attach < input`. The code was 0. That breaks P58.

**Cause.** Each launcher read its own standard input. Its records did not say what that was, or how much of it was read. So did `restart`.

**Fix.** Each commit and each set has the input's kind and path, and the count and checksum of what rank 0 has been given (`files/src/service/input.rs`). When the rank asks for more, a later launcher opens that file
again, if the job may read it, or else takes its own input, and skips and checks those bytes. If neither has them, and the input had not ended, it gives no end of file: it says what it needs, and leaves with 75.
`run --detach` used to put `/dev/null` in place of a file too, and now keeps it.

**Tests.** `tests/bugs/process/attach-cuts-stdin.py`, `attach-repeats-piped-stdin.py` and `restart-cuts-stdin.py`.

**Cost.** The formats changed. A job that reads on from a pipe waits until somebody gives that input again. Keeping all of it would mean reading what the job may never ask for, and what a loop around the launcher expects to find.

**The limit.** What is typed at a terminal, and read by a launcher that is killed before its next commit, must be typed again.

**Attacked** with a `restart`, which went on from the right byte, and with a rank that polls a pipe, which hung: [L56](l56-polled-stdin-after-attach.md).
