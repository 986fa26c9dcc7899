# The journal

One note for each decision: the problem, the options with their numbers, what was chosen, and the wrong guesses.
A figure is of the code as it was then. [ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now.

**The protocol**

- [Who decides where ranks go](no-leader.md)
- [How nondeterministic outcomes are logged](logging.md)
- [Causal recording of outcomes](causal-logging.md)
- [How soon a silent machine is given up](detection.md)
- [Dead links, long cuts, and jobs that stand still](dead-links.md)
- [Moving ranks home after a replay](moves.md)
- [Slow machines lend ranks to spares](relief.md), and then [balancing over all machines](balancing.md)
- [Caching a machine's internal messages](message-cache.md)
- [When a machine and both of its holders come back](rescue.md)
- [Syncing determinants: the same promise at every size](syncing.md)
- [Counting plain waits late, in every rank](late-waits.md)
- [Outliving a zone](zones.md)
- [Full disks](full-disks.md)
- [Sender logs on disk, and senders that wait](log-on-disk.md)
- [Coordinators](coordinators.md)
- [Every coordinator answers, or is declared destroyed](no-old-disk-votes.md)
- [A checkpoint is of the history whose roll calls let it be sealed](copies-across-a-fork.md)
- [A rank that arrives keeps three copies](own-copy-on-arrival.md)
- [What a witness has reported outlasts it](reported-reliance.md)
- [Which etcd is shipped, and how entries are numbered](etcd-version.md)
- [A replay's checksums go wherever the receiver's state goes](replay-checksums.md)
- [The archive](archive.md)
- [A failed replay is late, not lost](auto-restart.md)
- [Format numbers, and upgrades](formats.md)
- [What cannot be shown to be current is refreshed or refused](current-or-refused.md)
- [A lock that has lapsed needs consent](lapsed-locks.md)
- [A restart cuts only appends that are proven to be the job's](proven-appends.md)

**Inside a rank**

- [The MPI library](mpi.md), and [its collectives](collectives.md)
- [One-sided communication](one-sided.md)
- [MPI_THREAD_MULTIPLE](threads.md)
- [MPI-IO](mpi-io.md), and [the order of its collective calls](collective-file-order.md)
- [The program's own environment](programs-environment.md)
- [Where a replay differs](call-sites.md)
- [The cycle counter](cycle-counter.md)
- [Signal handlers](signal-handlers.md), and [the moments of signals](signal-moments.md)
- [Tools that wrap MPI or the program](tools.md)
- [Nothing changes a job's file unseen: the seccomp filter](seccomp-filter.md)
- [Programs that poll, read clocks and use wildcards](polling.md)
- [The checkpointer](checkpointer.md)
- [Files, clocks and seeds](files.md)
- [What is ambiguous is declared](declared.md)
- [An episode of children ends in a record or a checkpoint](episodes.md)
- [A child gets the real file that its rank has open](lent-files.md)
- [Mixed machines](mixed-machines.md)
- [Programs built for Open MPI, and the MPI-5 ABI](other-interfaces.md)
- [The binaries that people have](replaced-libraries.md)
- [What stopped real codes](real-codes.md)
- [One build for glibc 2.28 and later](installing.md)
- [Uninitialised bytes, and a second stack](second-stack.md)
- [Keeping a job's program, and forgetting ended jobs](kept-programs.md)

**Between machines, and at the launcher**

- [Links between agents](links.md)
- [Moving and storing parcels](bulk-transfer.md)
- [Sending only what changed](delta-transfer.md)
- [Large ranks with a core each, and the cloud's notice](large-ranks.md)
- [The path of a message when nothing fails](message-path.md)
- [Pages that are already mapped](mapped-pages.md)
- [Small messages inside a machine](small-messages.md)
- [One write for each neighbour and exchange](coalescing.md)
- [The direct path between ranks](direct-path.md)
- [Merged sends](merged-sends.md)
- [Bulk messages between machines](bulk-messages.md)
- [Packing by columns](packing.md)
- [What idle time is good for](idle-time.md)
- [The launcher and the command](launcher.md), and [`mpiexec`](mpiexec.md)
- [Accounting for a job's wall time](accounting.md)
- [Commits that outlast losses](commits.md)
- [Confining a job](confinement.md)
- [A job outlives its launcher's computer](takeover.md)
- [I/O that grows with the job](direct-writes.md)

**How it is checked**

- [How `check` tells what a fault changed](check.md)
- [The simulator](simulator.md)
- [The solver and the testbed](testbed.md)
- [An oracle for the job's files](file-oracle.md)
- [The fixes of images and signals, on other glibcs and in repeated runs](other-glibcs.md)
- [The independent check](independent-check.md)
- [The check of every promise](promise-check.md)
- [Verdicts on checks that were loosened or replaced](loosened-checks.md)
- [The unlanded work that followed 36260a08](unlanded-after-36260a08.md), and [its run on 1,000 machines](largest-run.md)
- [Four doubts from a review of 36260a08](unexplained-after-36260a08.md)
- [Which process is the rank](joining.md)
- [Reads and writes that no filter sees, and a program that runs twice](unseen-reads-and-writes.md)
- [What became of the limits that were admitted before](admitted-limits.md)

**What was measured**

- [Goodput: what a loss costs, and what was done about it](goodput.md)
- [Real machines](real-machines.md), [where a step goes there](real-step.md), and [their imitation on one host](imitation.md)
- [Scale on one host](scale.md)
- [A projection to 40 TB](projection.md)
- [What the fixes cost an undisturbed job](cost-of-the-fixes.md)

[The changes up to format 1](changes-to-format-1.md) are listed. Each bug has [a note of its own](bugs/README.md).
