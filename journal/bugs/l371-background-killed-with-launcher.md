# L371: a launcher that left its job killed what commands had left in the background

**How it showed.** After `system("work &")` the launcher got `SIGTERM`. `attach` ended with 0, and the work was half done.

**Cause.** A launcher killed its commands' process groups whenever the job had not ended well, even if it went on.

**Fix.** The command's [waiter](l200-command-blocks-attach.md) stays until the group is empty and nothing has the command's output open (`files/src/service/background.rs`). It holds the lock of a file
among the job's records, or beside its undo log, and removes that once the work has ended by itself and is synced. Commands now have a waiter wherever another launcher may come, so also with an archive on a local pool, and in a home folder.

No launcher that leaves kills the work. Whichever ends the job waits for it as `mpiexec` would, and `cancel`, `restart` and any end but 0 have the waiter end it.
A file that is left without its lock stands for work that was cut short: the next launcher names the command at once, and the job ends with 1. A restart forgets the files of commands that it runs again.

**Tests.** In `tests/bugs/power`: `background-killed-with-launcher.py`, `archived-background-killed.sh` and `background-work-forgotten.py`.

**Cost.** For each command that leaves something, a process that looks every 50 ms, and a `syncfs`. One more `fork` for each command in those two kinds of job. The formats of the diary and of archived sets changed.
A lost daemon gives code 1 even if the job did not need it.

**Open.** Work that was cut short is not done again, since nothing tells how far it got. That is so after a power cut, and for what was running both at a set and when the job was cancelled.
In a home folder it needs its launcher to make names, so any change without one counts (`background-fails-in-home.sh` is expected to fail).
The work of scripts has no waiter, and ends with its launcher as they do ([L14](l14-script-lost-with-launcher.md)). Nor is there one before Linux 5.9.

**Attacked** in [those jobs](l40-restart-repeats-commands.md) with daemons, `setsid` and short work in the background, and with 600 such commands in a row. No waiter was left without its work, and no work was lost with code 0.
A job that has started a daemon with `nohup` before its set ends with 1 after any `restart`, although its files are right.
