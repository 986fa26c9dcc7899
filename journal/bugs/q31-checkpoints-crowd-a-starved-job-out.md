# Q31: checkpoints crowd a starved job out

- **Found by** a study of the suite's random failures, at da218ec9.
- **How it shows.** With `--checkpoint-every 2s`, 64 ranks took three to nine times as long on two cores as on four.
- **Cause.** A generation costs about two seconds of processor time, the interval counts from its order, and its work goes ahead of the ranks'. The default interval adapts.
- **Test.** None, since it is a matter of speed.

**Narrowed, and not measured since.** A job now rests after a generation that has taken over half of its interval. The tests that use this job have cores of their own.
