# M5: ranks silently used the wrong files

## A linked directory

**How it showed.** Where the job's path led through a link on the machines, a model missed its restart file, started cold, and ended with code 0.

**Cause.** The kernel's name for the working directory differed from the launcher's, and relative paths went to the launcher under the former.

**Fix.** A working directory within the job's is given the launcher's spelling, at the start and after a change (`Places::respell`).

**Test.** `tests/bugs/process/linked-folder-misses-files.py`. **Cost.** None.

## Names that are unique only on a machine

**How it showed.** `/tmp/scratch.<pid>` and `/tmp/scratch.<rank on the node>` were one file for several ranks: a wrong sum, with code 0.

**Cause.** All ranks use the launcher's `/tmp`, while each is told that it is alone on its machine, and machines count process ids alike.

**Fix.** Ranks claim names at the launcher, whose records keep the claims (`Request::Claim`).

- A rank claims its process id when it first asks for it. If that is taken, it gets one above the kernel's range.
- After `MPI_Comm_split_type`, a rank whose first use of a temporary name is to truncate or remove it claims that (`intercept/src/files/scratch.rs`).
  If it is taken, the rank gets a file of its own. One that it neither reads nor removes was meant to be shared, so the rank exits with 1.
  A command that names such a file stops the job.

**Tests.** `tmp-names-collide.py` and `tmp-name-private-or-shared.py` in `tests/bugs/process`; a unit test for the change of launcher.

**Rejected.** Made-up ids for all ranks: `ps -p` and `gettid() == getpid()` would break. A private `/tmp`: programs share files and leave results there.

**Cost.** The first `getpid`, and each such truncation or removal, wait for the launcher. Two new requests, and a new field in its records.

**Open.** A file that is created without truncation looks exactly like a shared one, and a rank that reads its local rank from the
environment cannot be seen to (`tmp-name-not-truncated.py`).

**Attacked** by reading only, which found nothing new.
