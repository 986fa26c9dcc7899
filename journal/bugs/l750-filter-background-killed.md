# L750: what a filter had left running died with the launcher

**How it showed.** A command of `popen(…, "w")` left work in the background, and the launcher was killed after `pclose`. The work got `SIGPIPE` as it printed, and `attach` ended with 0.

**Cause.** The fix of [M652](m652-command-reopens-stdout.md) made a filter's streams pipes, which a thread of the launcher's read. Before that the work went on, but no later launcher waited for it.

**Fix.** A filter has a [waiter](l371-background-killed-with-launcher.md), as a command of `system` has, wherever another launcher may come. That reads the pipes, and keeps track of the work.

**Test.** `tests/bugs/process/filter-background-killed.py`.

**Cost.** One more process for each such filter, in place of a thread and most of its descriptors. As for `system`, a daemon of a filter's that is lost gives code 1.
A filter that was still open when its launcher was killed ([M24](m24-filters-run-late.md)) is ended with the job.

**Attacked** with `sort`, `gzip`, `head` and filters that fail or die by a signal, under lost ranks, `attach`, `restart`, `cancel` and Ctrl-C. Files and the commands' statuses were MPICH's, and a cancelled job left no process.
Where a command has ended with 0 before its last input, `pclose` gives that 0; glibc's gives -1 if `SIGPIPE` is ignored. That does not depend on the waiter ([M822](m822-pclose-hides-lost-input.md)).
