# D7: `SIGUSR2` never reached the ranks

- **Found by** recreating users' reports about other MPIs.
- **How it showed.** A model that writes a restart file at `SIGUSR2` ended with code 0 and without that file. On a named pool the signal killed the launcher.
- **Cause.** Only MPICH's signals were passed on, and a local pool took this one for consent to go back.
- **Fix.** `SIGUSR2` and `SIGABRT` are passed on and recorded like the others. The first is consent only while the launcher has asked for that.
- **Test.** `tests/bugs/process/launcher-keeps-open-mpis-signals.py`.
- **Not taken.** Open MPI also passes `SIGTSTP` and `SIGCONT` on. A launcher that wakes from a standstill gets the second, and may by then have a successor, so it must do nothing about it.

## Attacked

Eight more signals were sent to three launchers. Open MPI 4.1.4 and 5.0.11 both pass on `SIGURG`, `SIGXCPU`, `SIGVTALRM`, `SIGPWR`, `SIGXFSZ` and `SIGSYS`, and MPICH none of them.
The first was swallowed here, so a model that waits for it ended with code 0 and no restart file. The others killed the launcher.

- The first four are now passed on (`launcher-keeps-schedulers-signals.py`). Those that the kernel sends to the launcher stay its own, and its leases now raise `SIGWINCH`, which it does not catch.
- A rank records `SIGURG`, `SIGXCPU` and `SIGPWR` only if the launcher has sent them, since Go's runtime and the kernel do so too.
- `SIGXFSZ` and `SIGSYS` report a process's own faults. They still end the launcher, as they do MPICH's.
