# The changes up to format 1

The list that was kept while the first version was made.

The first version. Nothing on the wire or on disk is stable yet, so a pool must run one build throughout.

- An MPI library with MPICH's binary interface, for C, C++, Fortran and Python ([what is supported](../docs/supported-mpi.md)).
- Files in `/dev/shm` are the job's, like those in `/tmp`. Threads' file calls, Python's thread pools and timers in OpenMP loops replay.
- Scratch files that are named by process id, or by the rank on the node, do not collide, nor do two jobs' files in `/dev/shm`.
- What a process reads in the job's directory before it joins replays, Python's modules included. So do threads that write one file, and a restored rank finds all staged libraries.
- A program with threads may read its clocks as often as scheduling has it, and still replays, with no recorded clock going back. A thread's file call or wait for stdin neither waits for MPI nor holds it up.
- An OpenMP `single` that the first thread waits for is run by another. `ppoll` and `pselect` see stdin as it is. Collectives and threads keep flow control at full logs.
- A log or a database that is opened before joining becomes the job's. `umask`, `openat` in a renamed folder, `freopen` and `scandirat` work as in Linux, and shared mappings follow later writes, also where ranks order themselves by files or locks.
- Commands and scripts can move and link files into other folders, and a command that opens `/dev/stderr` loses no output.
- After a failed sync, `attach` does not take a command for done whose writes may be lost. The files of ranks' children are synced before a job ends.
- A removed file has no links. `sendfile`, `copy_file_range` and links to `/dev/stdout` work, and commands get their rank's `umask`.
- In a program for Open MPI, `hvector` and `hindexed` types are rounded to their alignment. A restored rank stays a subreaper, and keeps its limit on locked memory and its refusal of huge pages.
- A rank's child may be linked against MPI, or name `mpi4py`, if it never starts MPI.
- Jobs cannot use the kernel's keyrings, and what the launcher starts outside the sandbox loads no library of theirs.
- A working directory follows any renaming. Record locks end as in Linux, `fstat` has the time of the rank's own write, and a `umask` from before joining holds. Every thread's processor clock goes on after a restore.
- A mapped input that nothing has changed costs no wait after a message, even if commands have run. A restored rank does not read on in a file of its machine's that has changed since its checkpoint.
- A program may execute itself again before `MPI_Init`, or start threads first. Python's `forkserver` replays.
- A process that joins the job late is saved as it joins, so that no replay repeats what it did before. A child's file that cannot reach the launcher is named, with code 1.
- A replay from the start leaves alone the files that the job has written since, or stops. Checkpoints hold the early files that only their machine has. Lines that may be doubled, or a lock that another program has had, make the code 1.
- File locks hold among ranks and against other programs, also between two launchers, and a wait for one can end with `EINTR` or `EDEADLK`.
- A replay does not run a rank's children again, or stops the job before one changes a file twice. Children can use the rank's open files, also for update. A job waits for Fortran's commands in the background.
- Commands get what their rank has set in its environment, and `restart` undoes what they have done to files. A set waits for a command that is half done. `restart` keeps a copy of any later file or edit that it takes back.
- A Python that watches a child by `epoll` replays, in whichever order the child's pipes end.
- No thread overtakes a child's writes to its rank's file. Thread pools and OpenMP teams that run children or commands replay, and so do children beside a thread that opens files. A fork late in a rank's exit does no harm.
- A child that was running at the moment of a set may read the files that `restart` has put back.
- A child that was running at the moment of a set may read the files that `restart` has put back, also through an open for update. A slow disk at the launcher does not keep sets from being archived.
- `attach` finds a working directory that was renamed meanwhile. A `cancel` from elsewhere outlasts a launcher that is cut off.
- `attach` and `restart` check a standard input of which rank 0 has read nothing yet.
- A child can read its rank's `TemporaryFile`, its lines in the rank's log keep their order, and one that is left running outlives the rank. A thread that is bound to a core starts on a machine without it.
- A command of `system()` outlives its launcher, and `attach` gives the rank its result. `restart` can still undo it. What it has left in the background is waited for, and if that is lost the code is 1.
- A child's output reaches the stream or file that it has inherited, whatever its rank closes or renames, or else the code is 1. A child that has signalled its rank runs again in a replay.
- A command of `system()` outlives its launcher, and `attach` gives the rank its result.
- A child can read its rank's `TemporaryFile`, its lines in the rank's log keep their order, and one that is left running outlives the rank, or its `exec`. A thread that is bound to a core starts on a machine without it.
- A filter of `popen` runs once and as it is written to, background commands may finish, and a replay loads the library that was first loaded.
- Firewalls that refuse, and accusations that come late, no longer cost a machine that a coordinator reaches.
- One-sided communication, MPI-IO, `MPI_THREAD_MULTIPLE`, and from MPI-4 persistent collectives, partitioned communication and sessions.
- As on MPICH, `MPI_Init` synchronises and unbuffers stdout, and a collective file access follows all earlier ones. Fetches after `MPI_Win_start` keep their order and never hang.
- C programs that were built for Open MPI or for the MPI-5 standard's binary interface run too.
- Transparent checkpoints and message logs: only lost ranks replay, and stdout and files are written exactly once.
- A job in the home folder itself can make no hidden file there.
- A job keeps to the pool's commonest kind of processor, unless `run` or `restart` is given `--any-processor`. A replay passes over machines whose modules or late libraries differ, also modules that were read before the checkpoint.
- A script's program may be rebuilt from its ranks' start. Robust mutexes, and those with priority inheritance, work after a restore.
- `check` compares all messages of its runs, replays a whole run if they vary, and no longer excuses lines in another order.
- `/proc/self/fd/N` leads to the job's open file or folder. `sync` and `syncfs` cover what children have written, and a pause cuts none of their writes short.
- A replay ends every wait as it first ended. Pauses and snapshots neither cut nor double what any thread prints.
- Threads that call MPI under `omp critical`, an OpenMP lock or a mutex replay, also under `MPI_THREAD_SERIALIZED`. So does one that polls until others are done, unless they too call MPI under `MPI_THREAD_MULTIPLE`.
- A job of one rank is saved at its collectives and its messages to itself.
- `MPI_Waitsome` is fair, polls and full logs keep flow control, and a stuck replay of threads is named. A long log migrates within the budget of memory.
- A job that has no copy of some rank within reach pauses until one returns. `--wait-for-copies` sets a limit.
- A job says `paused` when large packets are dropped, transfers keep failing, etcd refuses writes or nobody reads its output.
- `cancel` fences a launcher that stands still, and leave to write a file directly lapses after 4 s.
- After `attach` or `restart`, rank 0 gets each byte of its standard input once. `run --detach` keeps a file as that input.
- A launcher that has stood still asks the pool before it writes again.
- On a local pool an I/O error pauses the job, and a halt waits for SIGUSR2. Its `restart` does not repeat what went to a pipe or terminal, and is cancelled by Ctrl-C or SIGTERM.
- `restart` finds an undo log that has lost its end, and damage in the files beside it. `--sync-files always` is another name for the default.
- `suspend` and `resume` succeed only once the pool has entered them.
- Old logs go to disk, with checksums, up to `--log-disk`, and then senders wait. A full disk, also at the launcher, pauses a job once.
- Signals from outside never end a job. A machine that kills or cannot start ranks is passed over, and tried again later.
- A paused job replaces its lost copies, by a new checkpoint if need be, and so does one whose holder cannot store. `drain` waits while a job needs a machine's disk.
- Lost copies are replaced also while the coordinators have no majority, even onto machines that cannot join yet.
- A machine keeps a copy of its own ranks, so a job outlives its restart while both holders are destroyed. That copy comes out of `--log-disk`, and the job warns if it does not fit.
- A last checkpoint that is not needed no longer halts a job that syncs its determinants.
- A job no longer stands still when its logs fill up while a rank that lacks holders replays.
- A drain ends although etcd's leader cannot reach the coordinator that stays. A pause names only the ranks that lack a copy.
- Ranks that have run on a machine can be restored on one like it, however large they are.
- Checkpoints send only the pages that a replica lacks, compressed where the network is slow. A drain uses up to 120 s of notice.
- Dead links are relayed through other machines, and a job that waits for a link, a disk or its launcher says `paused` and why.
- When the cluster log forks, no copy is deleted and `attach` never splices two executions. A data folder keeps its copies under a new `--name`.
- A power cut to a machine and both its holders halts no job, also just after a restore, a move or the turn to syncing. Recoveries keep and use
  every sound copy, old disks pause a job and do not end it, and a holder keeps at most two images of a rank.
  A machine that was cut off while both holders were destroyed checkpoints its ranks on its return, and the job goes on.
- Survivors never go back unasked: a job whose lost ranks cannot replay alone halts, until `--go-back` consents.
- Clock readings and wildcard matches travel with the messages that depend on them, so timers make nobody wait.
  Large or busy jobs sync them to disk instead (`--sync-determinants`), so that at any size a machine and both its holders may lose power.
- Busy machines offload ranks to those with time to spare (`--no-balancing` forbids it). Ranks that poll sleep on shared cores.
- Every run says where its wall time went: useful work, detection, restore, replay, checkpoints, moves, repair, logging and pauses.
- Where each rank has a core, busy neighbours on different machines send to each other directly, encrypted and with the same recovery.
- Several programs in one job: `run -n 2 ./a : -n 1 ./b`, `mpiexec -configfile` and `MPI_APPNUM`.
- Wrapper scripts that run exactly once, at the launcher, with their redirections and pipes.
- Pools that grow, shrink, pause and refill their coordinators' seats: `agent`, `init`, `drain`, `rebuild`.
- Jobs that outlive their launchers: `run`, `attach`, `logs`, `jobs`, `cancel`, `suspend`, `resume`.
- By default a job outlives a power cut or a failing disk at its launcher, and ends only once its output is synced. `O_SYNC` and `syncfs` are honoured.
- Archives in a shared folder or an S3-compatible store: `run --archive`, `restart`. A restart needs only the archive and the
  job's directory, returns the files to the archived moment, and falls back to an older set if the newest is damaged.
- `restart` checks all that it needs before it changes anything, runs one at a time, and gives exact files and stdout after a power cut.
- Tools for trust: `plan`, `check`, `chaos`, `doctor`, `status`, `top`, `report`, Prometheus metrics.
- `check` needs no help with timings and dates, and reports the slowdown. `plan` takes a report and prices.
- `holdfast use` remembers a pool, jobs have names, mistyped options get suggestions, and `mpiexec` takes Open MPI's options.
- `status`, `top` and the metrics name the straggler, ranks short of copies and the oldest checkpoint. Alert rules and a dashboard.
- One build for glibc 2.28 and later; a wheel, a container image and a Spack package; templates for AWS and Kubernetes.
- For spot fleets and Slurm: preemption notices, `run --stage` and `--stage-also`, and the examples in `deploy/`.
- [Confined jobs](../docs/security.md): they write only in their directory and temporary folders and read nothing private,
  unless `--allow-write` or `--allow-read` says so. Ranks cannot read the pool's secret, which must have 16 bytes or more.
- An agent needs a secret on the loopback network too, and a local pool is closed to other users. The sandbox fails closed, covers the
  dynamic loader, and passes on no terminal or descriptor. Cloud keys go out only for a bucket. The metrics port bounds its clients.
- `--wdir`, `--allow-read`, `--allow-write`, `--events` and `--archive` reach nothing private through a link that a job may have made.
- Files that only their owner may read are private at any depth of the home folder, and so is every agent's data folder. Links in other jobs'
  directories are distrusted too, and an agent without slots keeps to its user's `--hide`.
- Without your record of the launch, `attach` and `restart` must be run in the job's directory, and keep its `--hide`. `attach` then needs `--archive` for a bucket.
- A job that overwrites its shared memory ends, and disturbs no other job. The templates keep jobs from a cloud's metadata service.
- A rank's stack canary, and Python's random bytes before it joins the job, cannot be guessed. A rank that is killed as it arrives has its `moved` event.
- `restart` and `attach` follow no link of the job's. `restart` takes what a job may use from the user's own records, or its options.
- Jobs are kept from other jobs' records, closed folders in the home folder, every token file and data folder that is known, abstract
  sockets and other processes' limits. An agent with `--slots 0` takes no grants from the pool. `--events` follows no link, and an agent refuses
  another user's data folder. A Python that a rank starts gets real random bytes.
- The pool replaces an etcd leader that commits nothing, and seats that return at each other's addresses. No set is called archived without its undo folder.
- Uninitialised padding that is sent as `MPI_BYTE` replays.
- Only `cancel`, or Ctrl-C on a `run` in the foreground, cancels a job. SIGTERM, and Ctrl-C on `attach`, leave it waiting.
- A program may be rebuilt or deleted while it runs. A job that no machine can run names the file, and resumes when it is back.
- Environments stay out of etcd, and a pool remembers its last 1,000 ended jobs, each with why it ended.
- Another MPI's launcher, a program for Open MPI, and an unsupported call whose error is ignored are each named.
- Jobs that outlive [their launcher's computer](../docs/operating.md#another-computer): `attach --force` and `--standby`,
  `run --output-budget` and `--sync-files`. A rename or removal that a launcher was killed in no longer needs `--force`.
- [Bulk writes](../docs/files.md#bulk-writes) that do not pass through the launcher, which also keeps what ranks have read on disk, not in memory.
