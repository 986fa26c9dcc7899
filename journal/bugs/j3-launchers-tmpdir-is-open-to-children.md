# J3: the launcher's `TMPDIR` is open to children

- **Found by** an independent review of the guards.
- **How it shows.** The launcher has a `TMPDIR` that agents of the same user lack. A rank's child can read the tickets there, and reach ssh and tmux sockets.
- **Cause,** by reading. `sandbox/src/defaults.rs` and `ruleset.rs` guard only the agent's own temporary folder.
- **Test.** `tests/bugs/guards/launchers-tmpdir-is-open-to-children.py` is expected to fail.

**Open.**
