# H10: `check` called an unsafe program safe

**How it showed.** A program sent cycle counts in its last quarter and printed "wall shear stress N". The verdict was "Safe to run".

**Cause.** A line that varied was excused if it had a word like "wall" or a time of day, or if the program had any wildcard or poll. And all faults came early,
so no replay met the later phases.

**Fix.** Nothing that varies is excused: the verdict is "Cannot tell" until the user leaves it out with `--ignore`. Ranks are killed in halves until the job ends.

**Tests.** `tests/bugs/operations/check-excuses-results.sh`, `a_doubled_line_is_a_change_and_a_result_that_varies_is_not_excused`. The test of wildcard receives now expects "Cannot tell".

**Cost.** A script's own timings, and results that depend on the order of wildcards, need `--ignore`. A rank's clocks do not, since all runs get the same readings.
The run with faults takes longer.

**Attacked** with a cycle count in the last message alone, which was called safe, since the replays are samples. And lines in another order counted as the same.

**Second fix.** Each rank sums up all that it sends, and how often it reads clocks (`rank/src/rerun.rs`). If all runs agree on that, a replay would too. If not, as with wildcards, there is one more run, without checkpoints,
in which every rank is killed in `MPI_Finalize` and must come to the same sum again. If its logs were too long for that, the verdict is "Cannot tell". So it is for lines that change their order.

**Tests.** `check-misses-short-phase.sh`, `check_passes_a_program_whose_messages_vary_once_a_whole_run_has_replayed`, `lines_in_another_order_are_not_the_same`.

**Cost.** A CRC of each message, in `check` only, and twice the program's time for that run. A log that several ranks append to needs `--ignore`.

**Attacked** by running the tutorial: `ocean` needs no further run. By reading, a program that closes its last session and then opens another is summed up only as far as the first.
