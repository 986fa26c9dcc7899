# M790: a local run could open only 97 filters under a hard limit of 1,024 descriptors

**How it showed.** `popen(…, "w")` failed at the 98th open filter, in a program that had opened 150 before the fix of [M652](m652-command-reopens-stdout.md).

**Cause.** The thread that copies the output of a filter without a waiter had descriptors of its own for both pipes and both files, so the filter took ten of the launcher's.

**Fix.** The thread shares them (`files/src/service/capture.rs`). A file is opened again, for its lock, only if its pipe outlasts the command. That leaves six, and about 160 filters.

**Test.** `tests/bugs/process/filters-use-up-descriptors.py`.

**Cost.** None. The limit is the launcher's, so it holds for all ranks together.

**Attacked** under that limit with four rounds of 140 filters that reopen `/dev/stdout`, close their output and fail, or write more than a pipe holds, and with one that leaves a process in the background.
The lines of output, the sums of the statuses and the late file were MPICH's.
