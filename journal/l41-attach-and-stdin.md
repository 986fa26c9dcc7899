# L41: after `attach`, standard input is cut short or read twice

**How it shows.** Of 5 MiB on standard input a rank read 1 MiB after a plain `attach`, and 6 MiB after `attach < input`. The code was 0. That breaks P58.

**Cause.** The launcher reads its own standard input, a chunk at a time (`files/src/service/errands.rs`). Its records do not say what that was, or how much of it was
read.

**Open.** No fix has been tried. The diary could keep the count and a regular file's path. A successor that cannot go on from there must not give an end of file.

**Test.** `tests/bugs/process/attach-cuts-stdin.py` is expected to fail.
