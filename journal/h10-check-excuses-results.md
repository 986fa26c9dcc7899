# H10: `check` called an unsafe program safe

**How it showed.** A program sent cycle counts in its last quarter and printed "wall shear stress N". The verdict was "Safe to run".

**Cause.** A line that varied was excused if it had a word like "wall" or a time of day, or if the program had any wildcard or poll. And all faults came early,
so no replay met the later phases.

**Fix.** Nothing that varies is excused: the verdict is "Cannot tell" until the user leaves it out with `--ignore`. Ranks are killed in halves until the job ends.

**Tests.** `tests/bugs/operations/check-excuses-results.sh`, `a_doubled_line_is_a_change_and_a_result_that_varies_is_not_excused`. The test of wildcard receives now expects "Cannot tell".

**Cost.** A script's own timings, and results that depend on the order of wildcards, need `--ignore`. A rank's clocks do not, since all runs get the same readings.
The run with faults takes longer. The replays are still a sample: a short phase between two kills may be missed.

**Attacked** with a cycle count in the last message alone, which is still called safe. `check-misses-short-phase.sh` is expected to fail.
