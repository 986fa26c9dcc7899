# M652: a command that opened `/dev/stdout` or `/dev/stderr` lost its output

**How it showed.** Ordinary shell commands, compared with MPICH. `echo failed > /dev/stderr` wiped out all that the command had written there, and later lines overwrote it, with code 0.

**Cause.** The streams of a command of `system` or `popen(…, "w")` were files, which such an `open` empties and then writes from their start. Under `mpiexec` they are pipes.

**Fix.** They are pipes, which are copied to those files (`files/src/service/capture.rs`): by the command's waiter, which outlives the launcher, or else by a thread.

**Test.** `tests/bugs/process/command-reopens-stdout.py`.

**Cost.** One more copy of the output. A filter without a waiter takes a thread and two more descriptors at the launcher ([M790](m790-filters-use-up-descriptors.md)). A command that writes after its waiter has been killed gets `SIGPIPE`.

**Rejected.** Sealing the files against shrinking makes that `open` fail.

**Attacked** with 60 MB of output, closed streams, daemons, 300 filters at once, and a lost rank or launcher amid commands and filters. That found [L750](l750-filter-background-killed.md).
