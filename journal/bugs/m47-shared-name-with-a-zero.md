# M47: a shared temporary file with a 0 in its path was split

**How it showed.** After `MPI_Comm_split_type`, three ranks appended to `/tmp/…/out_000`, or to a file in `tmp.aXz0`, and summed 6 for 18. All three won the lock `lock.0`. The code was 0.
This came with the fix of [M5](m5-wrong-files.md).

**Cause.** Any word that ends in 0 was taken for the rank on the node, and any write for the start of a scratch file.

**Fix.** In a folder's name, which may be random, the 0 must be a word of its own unless the rank has made the folder. A file that is not truncated is claimed at its first write,
and ranks whose first offsets differ share it. Where a rank gets a file of its own by appending, or by an exclusive creation that it neither reads nor renames, it says so and exits with 1:
those are also the calls of a common log or lock.

**Test.** `tests/bugs/process/tmp-name-with-a-zero-is-split.py`.

**Cost.** A job that appends to scratch files named by the rank on the node has right results and code 1 (`tmp-name-appended-fails.py`, expected to fail). Its calls and those for a common `scratch.0` are the same, byte for byte.

**Open.** Ranks that all write from one offset, or all resize the file first, and then read it, still get their own with code 0. So does each `mkdir` of a name with a 0 succeed.
These are the results that MPICH gives with one rank and one `/tmp` on each node. No fix is possible while each rank is its node's first: `scratch.0` for all and `scratch.<rank on the node>` are then the same calls, and need different answers.
Neither [consistent rule](m5-wrong-files.md) does better.

**Shown** by two programs. Three ranks in turn open a file by `O_RDWR | O_CREAT` and write their rank at its start; then rank 0 prints what it holds. `local` is the rank on the node.

| The file's name | MPICH | Holdfast |
| --- | --- | --- |
| `sprintf(name, "/tmp/f.%d", local)` | 0 | 0 |
| `sprintf(name, "/tmp/f.%d", 0)` | 2 | 0 |

With `local` at 0 they differ in no call and no argument. One file for all makes the first wrong, and an error for the second ends the first too, which is the usual way to name scratch files.
Another value of `local` [promises shared memory](m5-wrong-files.md).

**Now** [`--tmp`](../declared.md) gives either meaning (`tmp-name-declared.py`). Without it the results above are a limit, since MPICH gives them on a node for each rank. The needless code 1 stays open, and names the option.

## The guess is deleted

- **Found by** independent testing of the job's files, which showed that the limit above was a wrong answer.
- **How it showed.** After `MPI_Comm_split_type`, four ranks truncated one temporary file and then wrote their parts of it. The sum was 1 for 10, with code 0.
- **Fix.** No rank gets a `NAME.rank-N` any more. Parts of one file are shared, and any other second writer stops the job, which names `--tmp`. A rank that makes a file in `/dev/shm` and maps it counts as its writer.
- **Test.** The case `emptied` of `tmp-name-with-a-zero-is-split.py`. That script, `tmp-name-made-in-any-way.py` and `tmp-name-private-or-shared.py` demanded the guess. They now demand the same results under `--tmp rank`, and a stop without it.
- **Cost.** Scratch files that are named by the rank on the node need `--tmp rank`. So do such folders, whose second `mkdir` fails with `EEXIST`.
- **Left.** That stop is needless where MPICH runs the program (`tmp-name-appended-fails.py`).
