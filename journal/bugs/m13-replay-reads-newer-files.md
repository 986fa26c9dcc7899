# M13: a replay read a newer file, or another machine's listing

All gave another total with exit code 0, because the rank's machine was read and not the launcher. The scripts are in `tests/bugs/process`.

| What was read | Fix | Test |
| --- | --- | --- |
| A library that the job had rebuilt since | `dlopen` of a path in the job's directory or a temporary folder also reads it at the launcher. If the machine's differs, a copy in memory is loaded. | `dlopen-replays-newer-file.py` |
| A folder of installed or declared files, in its disk's order | Such listings are sorted. | `local-listing-order.py` |
| Such a library, found by the loader's search | For a bare name, the folders of the program's search path that lie in the job's directory are tried at the launcher. | `sought-library-replays-newer-file.py` |
| A restart file, by a process that had not joined yet | The rank's first process reads the job's directory at the launcher from its start (`intercept/src/files/early.rs`). | `early-read-replays-newer-file.py`, `early-look-replays-newer-folder.py` |

**Before joining.** No outcome can be replayed yet, and nothing says that this process is the one that will join. But the launcher's replies replay without a record. So the process borrows
the rank's streams for each call, and leaves its place as for an `exec`, to itself, its successor or its child. `open` gives a copy in memory, and `stat`, `access`, `readlink` and listings the launcher's answers.
A replay that is told "not there" goes on to make what its first process has made, so such a change is passed over. What the process has written itself it reads on its machine.
For Python, a hash of all that it has opened is still recorded as it joins, and a replay that differs stops the job (`early-read-goes-unseen.py`).

**Rejected.** Joining at the first read: wrappers would break. Starting again with recorded contents: the first attempt has printed by then.

**Cost.** Such libraries and early reads pass through the launcher, and a file takes its size in memory while it is open. A long local listing is read again for each buffer.

**Later.** A late process is [saved as it joins](r41-calls-that-bypass-the-launcher.md), so its unserved reads matter only if that fails (`early-actions-are-repeated.py`).
A library of the job's that the loader has opened for another is recorded [as installed files are](r12-replay-unchecked-on-disk.md), at the next output or `dlclose`. A replay passes over a machine where it differs (`needed-library-goes-unseen.py`).

Python's script and modules in the job's directory are read at the launcher too (`replay-runs-edited-modules.py`). An import is told that they have no bytecode, since its requests would depend on that; so they are compiled at each start.

A replay from the start, or its child, is refused a read on the machine of a file in the job's directory or a temporary folder that has been written since the rank first joined. So `cp restart input` stops the job, where it
copied the newer file with code 0 (the case `read` of `replay-changes-later-files.py`). That also covers files over 256 MiB. It cannot hold elsewhere: on a machine that was set up after the rank joined, every file is newer.
The loader's reads, listings and `stat` are not checked.

**Open.** The job pauses if it has rebuilt a library that is opened for another (`needed-library-replays-newer-file.py`). A copy would not do: the loader would not know it by its name, and it has no `$ORIGIN`.

**Attacked** by running `dlopen` of a library that finds another by `$ORIGIN`; `time` and `strace` as wrappers; and `numpy.load`, also mapped, with a file left open across a restore. All work.
Names with the time or an id, stored bytecode, written modules and `rmtree` did not, and a listing was the machine's once the process had written a log there: see [M46](m46-early-habits-stop-replay.md).

**Attacked again** with packages, generated modules and a virtual environment in the job's directory, which work. NumPy, h5py and netCDF4 in a plain folder there take up to 2 s longer to import.
A program that opens a module's bytecode itself, straight after a `stat` of its source, is told that there is none. One whose reads depend on bytecode, as with `PyZipFile`, may stop a replay from the start. See [M345](m345-early-bytecode-is-hidden.md).
