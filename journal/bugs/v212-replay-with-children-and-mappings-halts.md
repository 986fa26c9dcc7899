# V212: the replay of a rank with children and mappings halted

- **Found by** the file oracle, with seed 1799557115. It showed in 2 runs of 2, and as often on commit da218ec9. Seed 1799557562 showed it in some runs.
- **How it showed.** A rank mapped a file that was later removed or rewritten. After a kill the job halted, and said that the rank's file requests differed.
- **Cause.** When a rank hears from a child, it looks whether a mapped file has changed, and only then asks the launcher. A look that found nothing left no record. A replay looked at today's file,
  and believed what it found if no numbered determinant lay ahead. But the first process may have gone on with requests alone, which need none.
- **Fix.** The first request after such a look leaves a record under its place in the stream. A replay believes no look at that place, and none while it reads a transcript, since no child runs then (`children/telling.rs`).
- **Not chosen.** A record of each look would cost one for each read of a pipe, and timing decides how many there are.
- **Test.** `tests/bugs/process/replay-with-children-and-mappings-halts.sh`.
