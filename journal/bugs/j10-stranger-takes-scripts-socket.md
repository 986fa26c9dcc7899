# J10: another user can end a job that has a script

- **Found by** an independent review of the guards.
- **How it shows.** Another user of the launcher's computer binds the names of a script's sockets. The job ends with an error.
- **Cause,** by reading. The names from `kills_of` in `intercept/src/stand_in.rs` have no part that outsiders cannot see.
- **Test.** `tests/bugs/guards/stranger-takes-scripts-socket.py` is expected to fail.

**Open.**
