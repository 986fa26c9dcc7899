# The journal

One note for each decision: the problem, the options with their numbers, what was chosen, and the wrong guesses.
A figure is of the code as it was then. [ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now.

**The protocol**

- [Who decides where ranks go](no-leader.md)
- [How nondeterministic outcomes are logged](logging.md)
- [Causal recording of outcomes](causal-logging.md)
- [How soon a silent machine is given up](detection.md), and [heartbeats for a late event loop](heartbeats.md)
- [Slow disks](slow-disks.md), and [leaving a slow machine](stragglers.md)
- [Dead links, long cuts, and jobs that stand still](dead-links.md)
- [Moving ranks home after a replay](moves.md), and [in batches](moves-in-batches.md)
- [Copysets that decay](copyset-repair.md)
- [Notices, and one order for all transfers](notices.md)
- [Slow machines lend ranks to spares](relief.md), and then [balancing over all machines](balancing.md)
- [Caching a machine's internal messages](message-cache.md)
- [What a replay waits for](replay-waits.md)
- [When a machine and both of its holders come back](rescue.md)
- [Syncing determinants: the same promise at every size](syncing.md)
- [Counting plain waits late, in every rank](late-waits.md), and [clocks that tick](clock-ticks.md)
- [Outliving a zone](zones.md), and [a burst](bursts.md)
- [Pools in which most machines have never met](first-contact.md)
- [Full disks](full-disks.md)
- [Sender logs on disk, and senders that wait](log-on-disk.md)
- [Flow control: a sender waits for the receiving program](flow-control.md)
- [One bound for a machine's inboxes, and one for its links](credit.md)
- [Coordinators](coordinators.md)
- [Every coordinator answers, or is declared destroyed](no-old-disk-votes.md)
- [A checkpoint is of the history whose roll calls let it be sealed](copies-across-a-fork.md)
- [A rank that arrives keeps three copies](own-copy-on-arrival.md), and [the room for own copies](room-for-own-copies.md)
- [What a witness has reported outlasts it](reported-reliance.md)
- [Which etcd is shipped, and how entries are numbered](etcd-version.md)
- [A replay's checksums go wherever the receiver's state goes](replay-checksums.md)
- [The archive](archive.md)
- [A failed replay is late, not lost](auto-restart.md)
- [Format numbers, and upgrades](formats.md), and [an archive that carries its release](releases.md)
- [What cannot be shown to be current is refreshed or refused](current-or-refused.md)
- [A lock that has lapsed needs consent](lapsed-locks.md)
- [`attach` and `restart` go on only with a proof](proof-or-refusal.md)
- [A restart cuts only appends that are proven to be the job's](proven-appends.md)

**Inside a rank**

- [The MPI library](mpi.md), and [its collectives](collectives.md), with [short reductions at a rank a core](leaders.md)
- [One-sided communication](one-sided.md)
- [MPI_THREAD_MULTIPLE](threads.md)
- [MPI-IO](mpi-io.md), [the order of its collective calls](collective-file-order.md), and [collective buffering](collective-buffering.md)
- [The program's own environment](programs-environment.md)
- [Where a replay differs](call-sites.md)
- [Where a job is stuck, and where it crashed](debugging.md)
- [The cycle counter](cycle-counter.md)
- [Signal handlers](signal-handlers.md), and [the moments of signals](signal-moments.md)
- [Tools that wrap MPI or the program](tools.md)
- [Nothing changes a job's file unseen: the seccomp filter](seccomp-filter.md)
- [A program that can load no library is traced](tracer.md)
- [Programs that poll, read clocks and use wildcards](polling.md)
- [The checkpointer](checkpointer.md)
- [Files, clocks and seeds](files.md)
- [No replay passes what is not recorded](unrecorded.md)
- [What is ambiguous is declared](declared.md)
- [An episode of children ends in a record or a checkpoint](episodes.md)
- [A child gets the real file that its rank has open](lent-files.md)
- [A command gets its rank's real descriptors](real-descriptors.md)
- [Mixed machines](mixed-machines.md)
- [Programs built for Open MPI, and the MPI-5 ABI](other-interfaces.md)
- [The binaries that people have](replaced-libraries.md)
- [Loading libraries and Python's packages](loading.md)
- [What stopped real codes](real-codes.md)
- [One build for glibc 2.28 and later](installing.md)
- [Uninitialised bytes, and a second stack](second-stack.md)
- [Keeping a job's program, and forgetting ended jobs](kept-programs.md)

**Between machines, and at the launcher**

- [Links between agents](links.md)
- [Moving and storing parcels](bulk-transfer.md)
- [Sending only what changed](delta-transfer.md)
- [Large ranks with a core each, and the cloud's notice](large-ranks.md)
- [The path of a message when nothing fails](message-path.md), and [whole programs with a rank a core](whole-programs.md)
- [Pages that are already mapped](mapped-pages.md), and [touching memory before ranks wait for it](touched-memory.md)
- [Small messages inside a machine](small-messages.md)
- [One write for each neighbour and exchange](coalescing.md)
- [The packets of a quiet step](quiet-packets.md)
- [The direct path between ranks](direct-path.md), and [piggybacks on it](direct-piggybacks.md)
- [Merged sends](merged-sends.md)
- [Bulk messages between machines](bulk-messages.md)
- [Packing by columns](packing.md)
- [What idle time is good for](idle-time.md)
- [The launcher and the command](launcher.md), and [`mpiexec`](mpiexec.md)
- [Commands and options that were held back](held-back.md)
- [A queue, a stop and a time limit](queue.md)
- [A fleet that follows the work](fleet-size.md)
- [Accounting for a job's wall time](accounting.md)
- [Commits that outlast losses](commits.md)
- [A rest after a slow generation](rest-after-a-generation.md)
- [Goodput at full size, in the simulator](goodput-at-full-size.md)
- [Generations in memory, and the deferred replay](generations-in-memory.md), and [what they took on real processes](memory-on-real-processes.md)
- [The 40 TB case on one host](large-profile.md)
- [Restores of large ranks](restores-at-link-rate.md)
- [What a byte of a checkpoint passes through](passes-over-a-byte.md)
- [Where a keeper has its copies](copies-in-memory.md)
- [Keeping generations in memory going through losses](standing-by.md), [on real processes too](memory-under-losses.md), and [why more seeds halt with them](halts-with-memory.md)
- [Confining a job](confinement.md)
- [A job outlives its launcher's computer](takeover.md)
- [I/O that grows with the job](direct-writes.md)
- [No file is swapped under a possible writer](silent-writers.md)
- [A job's last writes](last-writes.md)
- [A file from every rank](files-at-scale.md)
- [Bulk reads and writes through the launcher](bulk-files.md)

**How it is checked**

- [How `check` tells what a fault changed](check.md)
- [The simulator](simulator.md)
- [The solver and the testbed](testbed.md)
- [One queue for all tests, and why some were fragile](test-queue.md)
- [Finding rare failures by widening their windows](rare-failures.md)
- [An oracle for the job's files](file-oracle.md)
- [The fixes of images and signals, on other glibcs and in repeated runs](other-glibcs.md)
- [The independent check](independent-check.md)
- [The check of every promise](promise-check.md)
- [The slow checks, with format 8](slow-checks-of-format-8.md)
- [Verdicts on checks that were loosened or replaced](loosened-checks.md)
- [Where the main job's time goes at 16,000 ranks](where-time-goes.md)
- [The main job at 16,000 ranks, with format 8](largest-run-format-8.md), and [with format 9](largest-run-format-9.md)
- [The unlanded work that followed 36260a08](unlanded-after-36260a08.md), and [its run on 1,000 machines](largest-run.md)
- [Four doubts from a review of 36260a08](unexplained-after-36260a08.md)
- [Which process is the rank](joining.md), and [joining before any constructor](joining-before-constructors.md)
- [Saving a rank amid its computation](saving-anywhere.md)
- [Running the command again](requeue.md), and a design for [going back without a replay](going-back-without-replay.md)
- [Name services are asked by another process](name-services.md)
- [Reads and writes that no filter sees, and a program that runs twice](unseen-reads-and-writes.md)
- [What became of the limits that were admitted before](admitted-limits.md)

**What was measured**

- [Goodput: what a loss costs, and what was done about it](goodput.md)
- [Real machines](real-machines.md), [where a step goes there](real-step.md), and [their imitation on one host](imitation.md)
- [The quiet step on real machines: collectives, and balancing over more takers](quiet-step.md)
- [Scale on one host](scale.md)
- [A projection to 40 TB](projection.md)
- [What the fixes cost an undisturbed job](cost-of-the-fixes.md)
- [Format 8 against da218ec9, under losses on one host](format-8-under-losses.md)
- Built, and left out: [followers](followers.md), [regrouping](regrouping.md), and [another schedule of checkpoints](cost-of-a-loss.md)

[The changes up to format 1](changes-to-format-1.md) are listed. Each bug has [a note of its own](bugs/README.md).
