# S823: a job with a last checkpoint is lost to several harmed disks

**How it showed.** In 19 of 1,119 simulated runs that were aimed at [S811](s811-syncing-job-without-room-halts.md), two to four disks were old, empty or damaged, and the job ended with an error although the checker expected it
to go on. None gave a wrong answer, and all 19 also fail without S811's fix.

**Cause.** Not found. It may be the checker's mistake.

**No test shows it.** Those scenarios were not kept. S811's scenario with old and empty disks passed in 486 timings, in 2,400 more with a later power cut of the second copyset, and in 2,400 with a damaged disk besides.

**Since then** a machine runs a rank [only with room for its own copy](../room-for-own-copies.md). Last checkpoints and borrowed room are gone, and own copies do not come out of `--log-disk`.
