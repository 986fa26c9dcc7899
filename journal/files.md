# Files, clocks and seeds

The user's view, with the limits, is in `docs/files.md`. Timings are from one 32-core Xeon that was shared with other
work (load average 45 to 280), with local agents on loopback. Trust the ratios.

## The problem

A replayed rank writes again, a fenced one may wake up and write, and a replayed read must see bytes that have since been
overwritten. netCDF rewrites and reads back, so dropping repeated appends is not enough. The one place where "exactly
once" already holds is the far end of a stream, so the launcher carries out every file call, and its replies replay like
any message. That leaves two questions: how to catch the calls, and how to avoid a round trip for each.

## Catching the calls

| Option | For | Against |
| --- | --- | --- |
| Interpose `open`, and give the program a private shadow file | `read`, `write` and `mmap` are the kernel's | Changes must be found by comparing; a shared file cannot be merged; the shadow is copied in whole and joins every image |
| seccomp or syscall user dispatch, with `SIGSYS` | Catches inline calls too | A filter outlives `exec` and its handler does not; a thread that blocks the signal dies; a signal for each call |
| Interpose every name | No tricks | stdio calls `write` inside libc, which no interposer sees |
| **Overwrite libc's wrappers with a jump** | Sees stdio; nothing at all happens in a process that does not attach | glibc only; loses cancellation points |

The first three were rejected by reasoning, not built. The last was checked by listing every `syscall` instruction for
a file call in glibc 2.36: all lie in exported, 16-byte-aligned wrappers, except a hidden `openat` (for `scandirat` and
`nftw`), a hidden `fcntl`, a helper of `utimensat`, and a few places that never see a job's file. Attaching costs two
`mprotect` calls, about a hundred symbol look-ups and no message, so a program that uses no file sends nothing.

An open job file is then only memory: a handle, a position and a small cache. An image has nothing to reopen.

## Order between ranks

One-way writes can be overtaken: A writes and sends a message, and B's read reaches the launcher first.

- Waiting for the launcher before each send that follows a write is right, but charges a model that logs a line a step
  14 to 22 ms a step.
- Close-to-open consistency, as in NFS, is cheap, but silently wrong for ranks that append to one open log in turn.
- **Chosen:** a rank that is alone on a file owns it and never waits. When another rank touches the file, the launcher
  asks the owner's machine where its stream ends and waits for that much (`protocol/src/soundings.rs`). Every other
  writer knows that it shares, and waits before its next send. A cache holds until the rank next receives a message.

A model test runs random turns of three ranks against links that deliver as late as they may. Under real faults, the
system test fails if either rule is taken out. Its first version passed without the launcher's question, because the
writer happened to make a round trip of its own; it now writes 5 MB and sends at once.

A restored owner is asked only once it has caught up, and it learns how far that is from its receivers. At first it had
100 ms to hear from them; now the roll call waits until it has ([R11](bugs/r11-restored-owner.md)).

## The cost of a round trip

Output may leave only when the outcomes before it are on two disks, which takes roll calls. MITgcm makes three requests
a file and 2,928 a rank in the run below, so at first sight a minute of waiting. But output need only wait for the last
moment at which an outcome had any effect on its machine (`Streams::exposed`), and a rank that goes from file to file
makes no new ones. And only a rank that really waits makes the roll calls hurry.

| Rank 0 of 4, on 4 agents, 3 runs (two at raised priority) | |
| --- | --- |
| Request after a request | 0.08 to 0.15 ms |
| Request after a clock read | 14 to 22 ms |
| `write` of 32 bytes | 0.5 to 1.0 µs |
| Writing 512 MiB, with `fsync` | 330 to 660 MB/s |
| Reading it | 290 to 530 MB/s |

That rule is for a whole machine, so it failed whenever a neighbour read a clock: with one rank polling `MPI_Wtime`, another
took 25 to 28 ms to create a file, every time. A rank now tells its agent which requests followed the last with no
outcome or message of its own in between, and those pass the gate once that one has (`Streams::clear_sequel`): 0.76 to
0.95 ms a file (three interleaved runs of 300 files, load average 400). The simulator's program goes from file to file
too; when it was made to claim this falsely, 7 of 10,000 seeds failed.

## Which process attaches

The library is preloaded into wrapper scripts too, and only one process a rank may attach. A process that names an MPI
library in `DT_NEEDED`, or a Python whose script imports mpi4py, attaches as it loads. "Any Python" would break wrappers
written in Python. Any other Python gets seeds derived from the job, so that it can still attach later and replay,
and reads the job's directory at the launcher ([M13](bugs/m13-replay-reads-newer-files.md)).

## Scripts

At first a wrapper script ran on the rank's machine, and that was wrong in more ways than its files. A restore brings back
the MPI process alone, so a restored rank lost the commands after it, its `< input`, and its `| tee`, all in silence.

| Option | Against |
| --- | --- |
| Every process of the script joins the rank's stream of file calls | A pipeline's calls come in no fixed order, `date >> log` does not replay, and the rest of the script is still lost at a restore |
| A private copy of what the script writes, published when the program joins | Needs a union file system in a library, and cannot read the launcher's files; the rest is still lost |
| **Run the script at the launcher** | Processes at the launcher for each rank; a script does not outlive its launcher |

Only the last was built. The rank's shell asks the launcher to run the command, and becomes the program that the script
starts (`intercept/src/wrappers.rs`). The launcher's answers replay like any others, so exactly-once needed no new protocol.

## Wrong guesses

- That the clock of a condition variable is at a fixed offset. I had it wrong, and waits ended at once. It is now found
  by making a sample.
- That the MPI thread's clock reads are deterministic in number. CPython reads the clock while it waits for its global
  lock, so any threaded program diverged on replay. Reads by the interpreter without that lock are not recorded.
- That a restore can set the clocks' offsets before anybody looks. Other threads wake first, and one pushed the monotonic
  clock on by days. It showed only because the test machines have different uptimes. Clocks now stand still around a snapshot.
- That a program with `MPI_THREAD_SERIALIZED` replays if its results do not depend on scheduling. Whichever thread wins
  OpenMP's `single` decides whether a clock there is recorded, so the job stopped as not deterministic. The first thread
  now always wins. Recording every thread's clocks instead would block them while another waits in MPI.
- That a job's number is a good seed. Every local run is job 1.

## MITgcm

Commit 1827555eb, with no change to its source, built with `mpif90.mpich -O3`: `global_ocean.90x40x15`, sized for 12
ranks, run for 200 steps with frequent dumps and pickups. The reference is stock MPICH, undisturbed.

Two runs on six namespaced machines, three ranks to a machine, with a checkpoint every 2 s: one with the launcher's
directory hidden from the machines, one with it shared. In each, six machines were destroyed (the first just after the
start, and rank 0's among them) and a seventh was frozen for 30 s and thawed; 21 ranks were restored.

In both, 11,799 of the 11,811 files in the directory were bitwise equal: all state files, pickups and diagnostics. The
other twelve are `STDOUT.*`, which differ only in timings and the processor's name; all 15,360 monitor lines are equal.

### Why it seemed 20 to 40 times slower

Stock MPICH took 3.5 s and Holdfast 37 to 146 s, but not at the same load. The solver waits for a neighbour at every
turn, so it goes at the scheduler's pace: at a load average of 257, stock MPICH itself took 17 s for 25 steps. On the
idle host, for 50 steps, by the model's own timers (seconds, one run each):

| | All | Pressure solver | Output |
| --- | --- | --- | --- |
| Stock MPICH, shared memory | 0.79 | 0.34 | 0.06 |
| One agent, before requests could follow one another past the gate | 3.45 | 0.34 | 1.42 |
| One agent | 2.68 | 0.41 | 1.06 |
| Four agents, before | 5.39 | 1.79 | 1.48 |
| Four agents | 5.56 | 2.36 | 1.19 |
| Four agents, `--protect none` | 3.55 | 1.97 | 0.35 |

The builds before and after differ in more than that change; the later one also records outcomes causally.

So it is 3.4 times slower on one agent and 7 times on four. On one, nearly all of that is files: a rank makes about 960
requests in these 50 steps, and the first after each message waits some 10 ms for the disks. On four, the solver's
messages also cross TCP, which stock MPICH's here do not; protection is not the cause of that. The experiment writes 60
files a step for a step of 16 ms, which no real run does. Two ideas were rejected by counting: keeping a closed file open
for its next `open` saves a quarter of the requests, but only cheap ones; and creating files without waiting still needs
one wait for each burst, to learn that they do not exist.
