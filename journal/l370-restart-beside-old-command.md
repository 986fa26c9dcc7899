# L370: `restart` went on beside a command of the old job

**How it showed.** A command outlived its launcher, and the job was restarted on another pool. Lines that it appended after the rollback stayed, and a count was raised twice, with code 0.

**Cause.** Since [L200](l200-command-blocks-attach.md) a command survives `SIGTERM`. `restart` removed its record, but its parent noticed that up to 250 ms later, and the rollback had been checked before.

**Fix.** Whoever retires a job's records waits for those commands to end (`end_recorded_commands` in `files/src/service/waiter.rs`). `restart` then checks the rollback again.

**Test.** `tests/bugs/power/restart-beside-old-command.py`.

**Cost.** That wait, and a second check if the job has run commands on a pool.

**Limits.** The wait ends after 5 s. What a command has left in the background, or has moved to another process group, is not ended.
