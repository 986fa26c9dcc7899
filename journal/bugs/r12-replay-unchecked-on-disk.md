# R12: a replay could differ unnoticed, beyond the first 2 MiB of a log on disk

**How it showed.** A program that sends the cycle counter to a rank on its own machine was killed and replayed, and the job ended with code 0 instead of naming it.

**Cause.** A receiver on the same machine keeps no checksums, so they are made from the log when its writer crashes. Reading gigabytes back would have stopped the agent, so the disk was skipped.

**Fix.** Since [R4](r4-logs-on-disk-unchecked.md) each block on disk has a CRC in memory. Those are combined into the digests, and nothing is skipped (`shm/src/checksums.rs`).

**Test.** `tests/bugs/replay/difference-on-disk.py`.

**Cost.** None beyond that of [H9](h9-long-logs-stop-the-agent.md).

**Attacked** by running `difference-on-disk.py` again once the check had been [bounded for each turn](h9-long-logs-stop-the-agent.md). It held.

## Installed files

**How it showed.** A rank replayed from its start on a machine with another version of a Python module, and ended with that one's result and code 0.

**Cause.** Installed files are read on the rank's machine, and only those that an image has mapped or open were compared.

**Fix.** The first use of each since the last snapshot leaves a determinant with its path, size and checksum (`rank/src/installed.rs`). A new process holds all that it is to replay against its machine
before it says that it runs, and if one differs, the machine is passed over. That covers what is opened, what Python has opened before it joined, and what the loader has mapped after a `dlopen` or for a script.
Bytecode counts as its source. `/etc`, `/var` and `/boot` were left out at first.

**Tests.** `module-differs-between-machines.py` and `library-differs-between-machines.py` in `tests/bugs/process`.

**Cost.** Up to 1 MiB is read once more of each such file, and a Python rank begins with some hundred determinants. A job pauses, and names the file, if one that it must replay has changed on every machine.

**Rejected.** An ordinary determinant for each `open`. Python opens a module's source on one machine and its bytecode on another, which would stop sound jobs.

**Before the checkpoint.** A rank that had imported one module of a package, and was saved and restored elsewhere, imported the next from another version (`module-differs-after-checkpoint.py`).
Now its image has the size and checksum of each installed file that it has ever opened, and a machine with another version of one is passed over. So its run is one that it could have had on its last machine alone.
A missing file does not count, nor does code that the loader has mapped, which the image has or names. The cost is that a restore reads those files, up to 1 GiB in all,
and that after an upgrade of one on every machine since the checkpoint, a restore or `restart` waits until some machine has the old version again.

**Attacked** with files that change while the job runs, which found [R300](r300-upgrade-holds-restore.md). The rank's process reads the files, not its agent.

## Processors

**How it showed.** A program that picks its kernel by `cpuid` gives other bits on QEMU's EPYC than on its Haswell, whatever the environment says, and a job used both.

**Fix.** A job [keeps to one kind of processor](../mixed-machines.md) unless the user vouches for more. `restart` takes `--any-processor` too, so that an archive outlasts its kind.

**Test.** `a_program_that_no_variable_holds_to_a_level_gets_one_kind_of_processor_unasked` in `crates/platform`. No pool of two makes has been run.

**Cost.** In a mixed pool the other kinds run no ranks by default, and a job pauses if the last machine of its kind goes.

**Attacked** by running machines that differ only in a module's time, its bytecode and `/etc/hosts`; none is passed over (`like-machines-passed-over.py`). `restart --any-processor` was run on one kind.
By reading, the kind is fixed at launch, so a pool whose commonest kind changes later pauses the job only when the last of its own goes. A pool without workers showed [R72](r72-job-without-a-kind.md).

## What a rank first reads elsewhere

**How it showed.** A rank was restored, loaded a library for the first time, and ended with that machine's result and code 0 (`library-first-loaded-elsewhere.py`).

**Rule.** Away from its first machine, a rank's first use of an installed file waits until its agent has compared that with up to three other machines (`agent/src/job/installed.rs`).
Those that still run ranks which began there are preferred, then any that run ranks, then the holders. If one has another version, or the file is missing only here, the rank records the dispute and kills itself.
Each new process asks again before it runs, so the machine is passed over like any other, and the job pauses, naming the file, if all are.
At first, machines that were known to lack what the rank had already read could still dispute its next file, which held it up on the one right machine. They no longer count.
Files are now summed whole, up to 256 MiB and with 64 bits, and a restore compares all that the rank has opened. Before, 1 MiB of each counted, and 1 GiB in all.
A kind of processor now includes its model and the sizes of its caches.

**Rejected.** The launcher's copy as the reference: it need not have the pool's software. The first reader's version, kept at the launcher: what Python opens varies, so the question
cannot go on a stream that replays, and the first reader may be the rank that has moved. A majority: under a rolling upgrade it changes sides while older ranks still run.

**Cost.** A rank that stays where it began asks nothing, but reads each installed file once more. Others wait for one request for each file and machine. A pool of several models runs a job on the commonest only.

**Attacked** by reading. If the machines that had the file did not answer in time, one that lacked it settled the comparison alone. They are now asked again. No test shows that.

## Every look counts

**How it showed.** A rank looked at a name before and after a restore, saw two things, and ended with code 0. That held for `stat`, `access`, `readlink`, a listing, a child's script,
a thread's read amid another's MPI call, and a byte that the sample of a long file missed (`installed-seen-twice.py`).

**Rule.** The rank remembers what each look has shown (`rank/src/installed`), under a lock of its own and across `exec`. Another file, size or link passes a machine over at once.
A name that only one of two machines has does so when it is used, since Python lists its module path, and pools with an extra package here and there must keep working.

- The seccomp filter now picks reads and `execve` in every process. The supervisor keeps what children and calls without libc have named, and the rank fetches that before any transcript or snapshot, and at its exit.
- The agent sums files of over 256 MiB whole, once for each inode and time of change. A rank asks only at a snapshot, since a replay reads all later bytes again, and is checked by what it writes.

**Cost.** Each of the loader's opens, and each look of a child's, waits for the supervisor. A signal could interrupt that, so the handlers' trampoline winds the loader's `openat` back.
On a busy host a child that opens 2,000 files took 790 ms, against 30 ms before. Waking on the same core and fewer reads of `/proc` gave 250 ms, and letting the relay answer 110 ms.
A Python child starts in about 60 ms, against 40 ms. Where Yama keeps the relay from reading a child's memory, the supervisor still answers.
The first snapshot after a long file is opened stands still until its machine has read that. A `restart` now also needs the tools that the ranks' children have run.

**Wrong at first.** A snapshot took the new machine's listing for an upgrade. The rank then needed one name both present and absent, and paused for good.

**Rejected.** Reading a child's mappings at its `exit_group`, to spare the loader: glibc crashes if a signal interrupts that call.
Serving remembered listings: a program that polls a folder would never see a new file.

## Attributes stay as first seen

**How it showed.** `stat` of a file with the same bytes gave other times and inode numbers after a restore (`installed-attributes-stay.py`). To compare those would refuse every pool that is not cloned from one image.

**Rule.** The first look at a name records its attributes (`rank/src/installed/attributes.rs`). A new process looks each name up, and from then on the library corrects what the kernel says of that inode, by any name or descriptor.
A file that has an inode number which the rank has brought along is shown another. A file that changes later shows its new attributes.
Python thus finds its module path unchanged and does not list it again, so the exception for those folders is gone: a second listing with other names passes the machine over.

Bytecode has the time of its source on its own machine, so a replay would have compiled every module anew. It gets a copy with the time that it is shown.

**Cost.** Two more system calls at each look, and a determinant for each name. The inode numbers in a listing (`d_ino`), and `statx`'s time of birth and mount, are not remembered; a corrected `statx` says that it lacks the last two.

## Settings and caches

**How it showed.** A rank read a table in `/var/cache` before and after a move, and got two, with code 0 (`table-in-var-differs-after-move.py`).

**Rule.** Those folders are compared like any other. Only a list of names is exempt, on which no two machines agree: the loader's caches, the name services' files, and the machine's ids and mounts (`intercept/src/files/installed.rs`).

**Wrong at first.** One lookup of a user through a module with a cache of its own then paused the job for good (`user-lookup-loses-job.py`). So another version of a file in `/var/cache` now passes a machine over only
when the rank or a child next uses any name there. A replay that repeats a first use reads its own machine's, as if MPI had placed it there.

**Cost.** A job that reads some other file of one machine's own, such as a site's `/etc/node.conf`, pauses and names it when that rank must move.

## Limits

A file that a rank had not used before it moved is its new machine's. The run is then one that stock MPI gives with the rank placed there (`stock-reads-each-machines-table.py`).
Features beyond the level, which a hypervisor may hide on some machines of one model, are not compared.

A new child is a new process on its rank's present machine. Its host name, `/proc`, `/etc` and inode numbers could be hidden only by virtualising that machine. The bytes that it reads are compared.

A machine that lacks a file which the rank has read, and never uses again, is not passed over. That cannot change the output. The bytes are in the rank's image; a replay that must read them needs the file,
as does an image that has it open or mapped; and any later use of the name, or listing of its folder, passes the machine over. So each call gives what it would if the file were there.

**Tried** for `cpuid`: having the kernel trap it (`ARCH_SET_CPUID`), and answering in a handler of `SIGSEGV`. A Python that blocks its signals and then loads OpenSSL died of that, with no fault, and many processors cannot trap it.
**Measured** for files: only listing what is installed took 4.5 s on one host (134,000 files, 6.8 GB), and machines that differ in any file that the job never reads would all be passed over.
No comparison of less can tell: two runs that are lost at the same point leave the same records, whatever the lost machine had in a file that neither had read.
