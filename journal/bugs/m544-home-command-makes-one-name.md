# M544: in the home folder, a command could make no name after its first change

**How it showed.** Without `--archive`, a command or script of a job that was launched in the home folder got `Permission denied` for an ordinary new file.

**Cause.** Since the work on [L40](l40-restart-repeats-commands.md), a supervisor whose call is not logged takes its launcher for lost. Without an undo log nothing answered, so it no longer asked the launcher to make names ([X40](x40-login-file-in-home.md)).

**Fix.** The launcher answers there too (`files/src/service/commands.rs`).

**Test.** `tests/bugs/security/home-job-makes-login-file.py`.

**Cost.** None.

**Attacked** with scripts and commands that make, move and copy files and folders, also in the background. All were made, and `.bashrc` and `.profile` were still refused.
