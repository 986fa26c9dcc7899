# J10: another user can end a job that has a script

- **Found by** an independent review of the guards.
- **How it shows.** Another user of the launcher's computer binds the names of a script's sockets. The job ends with an error.
- **Cause,** at da218ec9. The names of a script's sockets had no part that outsiders could not see.
- **No longer shows.** The finder's script held in both runs on format 8, whose scripts pass signals on in another way. It has no test of its own.
