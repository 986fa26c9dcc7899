# L370: `restart` went on beside a command of the old job

**How it showed.** A command outlived its launcher, and the job was restarted on another pool. Lines that it appended after the rollback stayed, and a count was raised twice, with code 0.

**Cause.** Since [L200](l200-command-blocks-attach.md) a command survives `SIGTERM`. `restart` removed its record, but its parent noticed that up to 250 ms later, and the rollback had been checked before.

**Fix.** Whoever retires a job's records waits for those commands to end (`end_recorded_commands` in `files/src/service/waiter.rs`). `restart` then checks the rollback again.

**Test.** `tests/bugs/power/restart-beside-old-command.py`.

**Cost.** That wait, and a second check if the job has run commands on a pool.

**Limits.** The wait ends after 5 s. What a command has moved to another process group is not ended.

**Attacked** with about 90 kills of the launcher amid commands, each followed by `attach` or `restart`; no file was wrong. By reading, the wait ended with the command's first process and not with its group,
and a local pool's commands had no records, so `restart` ran beside them. Both are mended with [L371](l371-background-killed-with-launcher.md), as is work in the background.
`cancel` could also return while the launcher was still ending commands, and a `restart` at once said that it "still runs". With an archive it now waits for the launcher's exit, for up to 6 s.
