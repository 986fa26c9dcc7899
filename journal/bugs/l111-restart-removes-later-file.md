# L111: `restart` removed a file that others had made under a name which the job had left free

**How it showed.** A command's `ln missing out` failed, and the user made `out` after the job had stopped. `restart` removed it. So it did after a rank's failed call, and if the job had made `out` and then removed or renamed it.

**Cause.** The undo log notes that a name is free before the call, and a rollback removed whatever had that name.

**Fix.** After a rank's request, and when a command has ended, the launcher looks at the names that it used. If one was free before and is free again, a note cancels its records and those of all in it (`files/src/service/undo/made.rs`).
A new file that is renamed is logged as made under its second name, so that the first can be cancelled too.

**Tests.** `tests/bugs/process/restart-removes-later-file.sh` for commands, and `a_name_that_the_job_has_left_free_is_left_to_others` in `files/tests/undo_log.rs` for ranks.

**Cost.** Only with `--archive`: one more sync for each new name that a rank removes or renames, and for a command that does. The launcher keeps the new names of a log in memory. The notes have a new kind.

**Attacked.** Two regressions with commands: [L131](l131-cancelled-records.md). By reading, a kill or a power cut around a note is safe: the names are synced before it, and records without one count in full.
A command that outlives its launcher is not logged, so what it makes stays; that now holds for a name with cancelled records too, as for any other.

[L120](l120-restart-and-names-not-seen-free.md) covers the names that are not seen to be free.
