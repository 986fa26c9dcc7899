# S811: a job that syncs, on disks without room for own copies, may halt although every machine is back

**How it shows.** In the simulator, a job that syncs its determinants waits for one copyset, which has lost power. Meanwhile both holders of another rank lose power, and its machine stands still until it is given up.
That machine takes a [last checkpoint](s11-last-checkpoint.md). All return with sound disks, but the rescue falls short, and the job halts for `--go-back`.

**Cause.** Not found. Of 16 timings 11 fail, with or without the borrowed room of [S16](s16-paused-rank-without-holders.md). None does with room for own copies, in a job that does not sync, or if the machine restarts instead.

**Test.** `recovery/syncing-job-without-room-halts-though-all-are-back.sh`, which is expected to fail. No fix has been tried.
