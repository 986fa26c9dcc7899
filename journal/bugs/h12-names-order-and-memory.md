# H12: wrong names and order in errors and events, and an agent's memory grew

**The error named ranks that were not lost.** After a power cut every rank is stranded, and all were named. Now only those are for which no disk with a
copy is back (`after_a_power_cut_only_the_ranks_without_a_copy_are_said_to_be_lost`).

**A `moved` event could be missing.** Any report from a new process, such as a warning, passed for the news of its start, so the move was not told when its machine
was lost (`a_warning_does_not_pass_for_the_news_of_a_move`). A `caught_up` that follows a later epoch's `moved` is dropped by `news.rs`, and told before the move.

**An agent grew from 50 to 68 MiB over 4,000 jobs.** Each job's files were checked on a new thread, and malloc kept room for a large environment in ever more
arenas. One thread now checks all jobs. `make soak` passes at 783242b: an agent has 37 MiB after 5,000 jobs and 39 after 10,000.
Coordinators also trimmed at most 100 batches a second, and now go on at once.

**Cost.** A job whose files are slow to come delays the early check of the next, which is then made when a rank arrives.

**A rank that was killed as it arrived had no `moved` event,** since only a process that runs reports its start. The launcher now tells such a move, with
`pid` 0, when the cluster log gives the rank a later epoch for another reason (`tests/bugs/process/killed-on-arrival.py`).

**Attacked** by reading, and by five runs of that script on a busy host. Nothing was found.
