# L371: a launcher that left its job killed what commands had left in the background

**How it showed.** After `system("work &")` the launcher got `SIGTERM`. `attach` ended with 0, and the work was half done.

**Cause.** A launcher killed its commands' process groups whenever the job had not ended well, even if it went on.

**Fix.** In a job without an archive they now go on, as they do after `SIGKILL` (`end_commands` in `files/src/service/handover.rs`).

**Test.** `tests/bugs/power/background-killed-with-launcher.py`.

**Cost.** The next launcher does not know them. So it does not wait for them, and `cancel` does not end them.

**Open.** They are still killed if the job has an archive (`archived-background-killed.sh` is expected to fail), since a `restart` would run beside them ([L370](l370-restart-beside-old-command.md)) and may start them again.
The same holds where commands have no waiting parent ([L200](l200-command-blocks-attach.md)). A full fix would have that parent stay until the command's group is empty. That has not been built.
