# Direct reads of read-only inputs (F1)

**Reverted.** All reads of the job's files pass through the launcher. The code is in commit 9f7d0718.

## Why

We took a file without write permission for one that the job leaves alone. But a command or a child can edit it in place, and no copy was made for those.
And what the launcher kept of an input that a rank had removed or overwritten ended with that launcher.
After either, the loss of a rank paused a job that had needed nobody before. The pause asked for the old contents under the old name,
which undid the job's own change: it read `aba` for `abb`, and ended with code 0.
`tests/bugs/process/job-changes-its-read-only-input.py` has both cases, and any new attempt must pass it.

These repairs were considered, and none was built:

| Repair | What it lacks |
| --- | --- |
| Ask for the old contents under another name | The job still needs a person, and may have destroyed the only copy |
| Copy an input to the launcher's records before the job changes it | Without an archive the launcher does not hear of children's changes. With one, the copy must last as long as any set whose replay needs it. A later launcher must also learn which inputs were read |
| Copy all inputs before the first command or child | One `system("mkdir out")` would copy each input whole, however little of it is read |
| Read directly only what confinement keeps the job from changing | The most promising. The rank must learn that from the launcher, and it must hold on every machine, after `attach`, and for a file with several names. Inputs in the job's own folder gain nothing |

## What was built

**Problem.** Every read passed through the launcher, which stores, syncs and encrypts each reply. A whole job got under 400 MB/s, where stock MPICH got 15 to 44 GB/s from the page cache.

**Decision.** A rank reads an *input* itself (`crates/intercept/src/files/inputs.rs`). That is a file of 1 MiB or more, without any write permission, and unchanged since the launch.
The open still goes to the launcher, so its checks and the order of names stay. The machine has the same file if inode, size and both times equal the launcher's, before and after each read.
Each read is a determinant of 8 bytes: a CRC-64, or that the launcher must be asked.

A replay takes bytes with that checksum from the first of these that has them:

1. the file of that name on its machine;
2. the file that the launcher opened, which it keeps open until two more generations are committed. So removing or replacing an input does no harm, and one that a rank overwrites is copied first;
3. the file of that name at the launcher.

Otherwise the job is paused, names the file, and looks again every second.

| Option | Verdict |
| --- | --- |
| Pass over machines that lack the file, as for installed ones | A pool in which only the launcher's computer has it would stand still after losing that agent. So a replay asks outside its streams, as children do |
| A request for leave to read | The view has all that is needed, and a wait costs as much as reading 50 MB |
| Ask the launcher after each message, as the cache does | Needed only while another rank has the file open for writing. Any later writer settles before it sends, and the file's times show that |
| A hard link among the launcher's records | It would outlast the launcher, but changes the input's count of links and its time of change, and is refused for another user's file |
| Files that the job has made read-only too | After a power cut a replay could wait for bytes that no user ever had |
| `crc-fast`, which uses wider instructions | It picks them by processor, a choice that a checkpoint would carry to another |

**Not done: writable inputs.** They still pass through the launcher, as do all inputs without shared storage. These ways were considered, and none was built:

- *The bytes as a determinant,* at the holders. A journal is held in memory, and a returning holder's unsynced tail goes into the cluster log.
- *A clone.* It needs XFS, Btrfs or the like, and must be kept through `attach` and in archives for exactly as long as a replay may need it.

**Roofline.** Stock's cost is one copy from the page cache. Ours adds a checksum of bytes that are in the processor's cache, and one wait for each open.

Milliseconds for three ranks to read 256 MiB each from the page cache, on a named pool of three machines that share four cores of a busy host. Three runs each, alternately.
Through the launcher that takes about 3,000.

| | Stock MPICH | Direct |
| --- | --- | --- |
| One `read` into a new array | 222 to 265 | 267 to 296 |
| `read` into one buffer of 4 MiB | 20 to 34 | 72 to 73 |
| `fread` of 1,000 bytes | 88 to 109 | 116 to 133 |
| Fortran's stream access, by columns | 258 to 291 | 273 to 343 |
| `numpy.fromfile` | 566 to 1,050 | 945 to 1,242 |
| h5py, chunked, just after that | 125 to 138 | 665 to 747 |
| `MPI_File_read_all`, 256 MiB in all | 92 to 125 | 68 to 76 |

So we add 20 to 50 ms in C, and the aim of 1.1 times stock's time is missed wherever the page cache has the file. Python's figures depend on their order:
in one run that repeated both, h5py took 188 and 204 against 135 and 148, and numpy 107 to 445 against 65. The cause was not found.

**Test.** That commit's `direct-reads.py`, with machines that have the launcher's folder, another file of that name and date, or nothing.
Those are mount namespaces of one kernel. No network file system was tried.
