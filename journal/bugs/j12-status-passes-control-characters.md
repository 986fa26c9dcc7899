# J12: `status` prints a job's escape sequences

- **Found by** an independent review of the guards.
- **How it shows.** A job's name, command or last words have control characters. `status` and `jobs` pass them to the terminal, so rows can be forged.
- **Cause,** by reading. `cli/src/console.rs` escapes nothing.
- **Test.** `tests/bugs/guards/status-passes-control-characters.py` is expected to fail.

**Open.**
