# X4: local ranks could read and type at the user's terminal

**How it showed.** A rank's child opened `/dev/tty`, read a typed line, and left one for the shell with `TIOCSTI`.

**Cause.** Ranks had a process group of their own, but kept the agent's controlling terminal.

**Fix.** Every process that enters a sandbox gives that terminal up, by `TIOCNOTTY`, or else by `setsid`. It is not always
`setsid`, since with autogroups each session is scheduled as a unit, and a rank's niceness would no longer favour its agent.
Consoles and serial lines that the user could open are hidden as `/dev/pts` is.

**Test.** `tests/bugs/security/rank-types-at-terminal.py`.

**Cost.** Under root, one more mount for each console.

**Attacked** by reading how ranks, scripts and commands leave the terminal. Nothing was found.
