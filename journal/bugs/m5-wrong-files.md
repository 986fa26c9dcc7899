# M5: ranks silently used the wrong files

## A linked directory

**How it showed.** Where the job's path led through a link on the machines, a model missed its restart file, started cold, and ended with code 0.

**Cause.** The kernel's name for the working directory differed from the launcher's, and relative paths went to the launcher under the former.

**Fix.** A working directory within the job's is given the launcher's spelling, at the start and after a change (`Places::respell`).

**Test.** `tests/bugs/process/linked-folder-misses-files.py`. **Cost.** None.

## Names that are unique only on a machine

**How it showed.** `/tmp/scratch.<pid>` and `/tmp/scratch.<rank on the node>` were one file for several ranks: a wrong sum, with code 0.

**Cause.** All ranks use the launcher's `/tmp`, while each is told that it is alone on its machine, and machines count process ids alike.

**Fix.** Ranks claim names at the launcher, whose records keep the claims (`files/src/service/claims.rs`, `intercept/src/files/scratch.rs`).

- A rank claims its process id when it first asks for it. If that is taken, it gets one above the kernel's range.
- `MPI_LOCALRANKID` and `OMPI_COMM_WORLD_LOCAL_RANK` are the rank in the world, which agrees with one `/tmp`. Scripts need that, since they all run at the launcher.
- After `MPI_Comm_split_type`, a rank claims a temporary name that it truncates or removes before it has read or written it. If the path holds a 0, which is its rank on the node,
  so does any other way to make it: appending, `O_EXCL`, a link, a rename, `mkdir`. An opening that does not truncate, such as Fortran's, is judged by its first use.
  After `MPI_Get_processor_name` alone, it takes both a truncation and a 0.
- If another rank has made the name in the same way, the rank gets a file of its own. One that it neither reads nor removes was meant to be shared, so the rank exits with 1.
  A command that names such a file stops the job.
- A folder stays common. Each rank's `mkdir` succeeds, a listing shows its own files, and the last `rmdir` removes it.

**Tests.** `tmp-names-collide.py`, `tmp-name-made-in-any-way.py` and `tmp-name-private-or-shared.py` in `tests/bugs/process`; a unit test for the change of launcher.
The second runs each case under stock MPICH too, and four of its cases share a file on purpose.

**Rejected.** Made-up ids for all ranks: `ps -p` and `gettid() == getpid()` would break. A private `/tmp`, private folders, or a claim at every creation: each is a legal execution,
but ranks that append to one log, or write their parts of one file, would get other answers than under MPICH on one computer.

**Cost.** The first `getpid`, and each such creation or removal, wait for the launcher. The claims in its records have a new format. A script that binds to a core by the local rank now names a core for each rank of the job.

**Open.** No rule can be right for every program. One in which each node's first rank appends to `/tmp/draft` and reads it back, and one in which every rank does, make the same calls here,
since every rank is its node's first; the former needs a file for each, and the latter one for all. They get one (`tmp-name-not-truncated.py`). A file that is read first, or continued at its end, is likewise taken for shared.
Only a true rank on the node would tell them apart, and that would promise shared memory between ranks that move.

**Tried: one rule in place of the guesses.** After `MPI_Comm_split_type`, every temporary name that a rank makes or writes was its own, as with one rank and one `/tmp` on each node.
`tmp-name-not-truncated.py` then held. But seven cases of `tmp-name-made-in-any-way.py` and `tmp-name-with-a-zero-is-split.py`, in which ranks share a log, a lock or the parts of a file, went wrong with code 0 (6 for 18).
Those are right today, and under MPICH on one computer, so it was undone. The only other consistent rule is one node for all ranks, with one `/tmp`. Then `MPI_Win_allocate_shared` on the node's communicator must fail,
which ends programs that work today. Nor can the open case be refused: the common log makes the same calls, and must end with code 0.

**Why no rule serves all.** Three ranks run each of these, with `local` for the rank in the communicator of `MPI_Comm_split_type`. The last two columns were measured on one computer, with code 0.

| | Program | MPICH | Holdfast |
| --- | --- | --- | --- |
| A | `if (local == 0) append("/tmp/f", "x"); barrier; print size("/tmp/f")` | 1 | 3 |
| B | `append("/tmp/f", "x"); barrier; print size("/tmp/f")` | 3 | 3 |
| C | Each node's ranks add 1,000 each to an atomic counter in `shm_open` memory; the nodes' first ranks sum the counters. | 3000 | 3000 |

If every `local` is 0, A and B make the same calls with the same arguments, so they get the same result: one is wrong, or B is refused with A. If some `local` is not 0, C counts on two ranks
sharing memory, and loses their additions once they are on different machines. So A, B and C cannot all be right for ranks that checkpoint and move one by one.

**Tried: one node for programs that do not import `MPI_Win_allocate_shared`,** by giving the three `MPI_COMM_WORLD` for their node. A and B then gave 1 and 3. But C does not import it either, and is then right only while all its ranks
use one `/dev/shm`, where today it is right on any pool. Its `shm_open` comes after the answer has been given, so it could only be refused. That would trade one legal program for another.

**Attacked** by running gfortran's `unknown`, `new` and `delete` on four ranks without barriers, which found nothing. Ranks that share a name with a 0 on purpose were split silently, which is
[M47](m47-shared-name-with-a-zero.md). By reading, `MPI_File_open` is safe, since only its first rank creates the file.

**Closed** for ranks, commands and scripts by [`--tmp`](../declared.md). Without it the open cases stop the job. The tests are `tmp-name-not-truncated.py`, `tmp-name-numbered-by-host.py` and `tmp-needs-no-option.py`.

**Still open for children** (`tmp-name-written-by-children.py`, expected to fail). They write on their machine, where the launcher does not judge them. The agent's supervisor sees those calls, and would have to ask it.
