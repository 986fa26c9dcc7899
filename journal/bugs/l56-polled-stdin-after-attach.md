# L56: after `attach`, a rank that polls a pipe on its standard input hung

**How it showed.** By an attack on [L41](l41-attach-and-stdin.md). Rank 0 looked for commands with `poll`, and the new launcher was given the same ones, on a pipe that stayed open. The job never went on.

**Cause.** Until its first read, a later launcher called the input ready. That read skipped the old bytes, and then waited for new ones.

**Fix.** A poll has another thread skip the old bytes. The input is not ready until that is done, and then only if it has more, or is not the same.

**Test.** `tests/bugs/process/attach-blocks-polled-stdin.py`.

**Cost.** The first polls after an `attach` may miss a command that is already waiting.
