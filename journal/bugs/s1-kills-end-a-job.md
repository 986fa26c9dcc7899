# S1: kills from outside ended a healthy job

**How it showed.** Three host shutdowns in turn, or one machine that killed its ranks, ended the job as "crashed at the same point again
and again". Its checkpoints were deleted.

**Cause.** Every signal counted towards the end, a rank always restarted in place, and only bytes sent counted as progress.

**Fix** (`pool/crashes.rs`).

- SIGKILL, SIGTERM, SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGXCPU and SIGPWR never end a protected job. From the third kill without
  progress the machine is passed over. When all are, the job pauses and says why. Machines [offer themselves again](s12-passed-over-for-good.md).
- A signal that the program sends itself, by `raise` or `kill`, is still its own fault. The rank tells its agent first.
- A rank that aborts, or exits before `MPI_Finalize`, after its agent has had SIGTERM, counts as killed: it may have caught the signal.
- Bytes read count as progress too. A saved checkpoint does not, or a program that crashes just after one would be retried for ever.
- The last try before the program is blamed for another signal is on another machine.

**Every place that ends a job.**

| Where | When | Why that is right |
| --- | --- | --- |
| `launcher/src/exits.rs` | All ranks have exited, or one has aborted | The program's own word |
| `pool/crashes.rs` | A fault's signal, three times at one point | The program's own fault |
| `pool/crashes.rs`, `Job::lose` | Any crash or loss under `--protect none` | The user's choice; nothing is saved |
| `cancel`, Ctrl-C, SIGTERM to a launcher that owns its pool | | The user's word |
| `launcher/src/session.rs` | The reader of stdout has gone; a wrapper script or a file request fails for good | As SIGPIPE or that error would end any program |
| `Streams::failure` | A replay differs | The program's own fault; going on would be wrong |
| `Pool::settle` | No machine can run the program | Only before anything is saved or lost. This now checks for checkpoints too |
| `JobDecree::GiveUp` | No copy has come back in time | Only with the user's `--wait-for-copies` |

Old disks and the launcher's own write errors ended jobs too. Those are S13 and L4.

**Tests.** The five scripts of S1; `pauses::a_rank_that_is_killed_on_every_machine_waits_and_goes_on`; `errors::a_signal_that_a_program_sends_itself_is_its_own_fault`.

**Cost.** `Crash` and `Post` change on the wire. A program that outgrows every machine's memory now pauses until it is cancelled.

**Attacked** by reading, with handlers that pass a signal on. That ended the job: [S17](s17-caught-signal-ends-job.md).
