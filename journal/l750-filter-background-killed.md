# L750: what a filter had left running died with the launcher

**How it showed.** A command of `popen(…, "w")` left work in the background, and the launcher was killed after `pclose`. The work got `SIGPIPE` as it printed, and `attach` ended with 0.

**Cause.** The fix of [M652](m652-command-reopens-stdout.md) made a filter's streams pipes, which a thread of the launcher's read. Before that the work went on, but no later launcher waited for it.

**Fix.** A filter has a [waiter](l371-background-killed-with-launcher.md), as a command of `system` has, wherever another launcher may come. That reads the pipes, and keeps track of the work.

**Test.** `tests/bugs/process/filter-background-killed.py`.

**Cost.** One more process for each such filter, in place of a thread and most of its descriptors. As for `system`, a daemon of a filter's that is lost gives code 1.
A filter that was still open when its launcher was killed ([M24](m24-filters-run-late.md)) is ended with the job.
