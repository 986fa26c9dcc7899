# Loading libraries and Python's packages

## The problem

Loading 25 plug-ins that share 25 libraries took 7 s, and 3 to 5 ms under MPICH. `import xarray, dask.array, zarr, scipy.interpolate, netCDF4` from conda took 12 times MPICH's time, and more on a busy host.

Before each `dlopen` the library reads the dynamic sections of all that would be loaded, to [keep another MPI out](replaced-libraries.md). It did so by one `pread` for each entry, without the mark that passes the [filter](seccomp-filter.md).
So each waited for the supervisor, which read all of `/proc/PID/maps` to learn that the caller was Holdfast's own.

## What each change gains

One rank, on four cores of a busy host. Each row adds one change, and was timed alternately with MPICH. The last three were also timed alternately with the row before, whose times of that round are in brackets.
MPICH took 4.5 to 6.3 ms and 1.2 to 1.8 s, but in the last round 2.2 s, with one run of 22 ms and 15 s.

| Change | Plug-ins, in ms | Imports, in s |
| --- | --- | --- |
| None (one run) | 9060 | 22.5 |
| Those reads carry the mark | 58 to 63 | 3.6 to 4.0 |
| The supervisor reads the map only up to the caller's line | 45 to 52 (61 to 71) | 2.9 to 3.4 (3.5 to 4.2) |
| A name that a loaded library needs is not sought again | 28 to 32 (48 to 57) | 3.1 to 3.5 (3.0 to 3.6): no gain |
| Tables are read whole, and unloaded objects forgotten in one pass | 18 to 26 (15 to 25): no gain shown | 4.1 to 5.6 (4.3 to 5.5): no gain shown |

The last is kept since it makes fewer system calls. No guard judges less: the marked reads are of files that the library has just opened itself, and the supervisor finds the same line as before.
The loader never searches for a name without a folder that it has found once, so nothing behind such a name can bring in another MPI.

All four together, alternately on four cores of a machine that ran nothing else. The third round met a busy host.

| | Before | After | MPICH, beside the latter |
| --- | --- | --- | --- |
| Plug-ins, in ms | 6936, 6810, 9313 | 18, 20, 32 | 5, 5, 6 |
| Imports, in s | 12.4, 12.3, 17.0 | 1.94, 2.65, 5.95 | 1.01, 1.07, 1.74 |
| The same with `--protect none` | 11.7, 12.4, 16.3 | 1.36, 2.03, 2.89 | |

## What remains

**The aim of 1.2 times MPICH's time is missed:** the imports take 1.9 to 3.4 times. These are the samples of a whole run on the busy host after the second change, in which the imports took 3.4 s for MPICH's 1.5.

| Cost | ms | Its floor, and the way there |
| --- | --- | --- |
| Python asks for the status of the script's folder about 220 times, and each waits for the launcher | 380 | None of those waits is needed if the launcher lends a folder's status until somebody changes it |
| [Installed files](bugs/r12-replay-unchecked-on-disk.md) are noted: up to seven calls for each look, and a sum of each module's source | 260 | The sums are 90 ms. One `lstat` and one `open` a look would do for the rest. |
| New objects are searched for `rdtsc` | 95 | One pass over their code, about half of that |
| Each `dlopen` asks for the status of every loaded library, lest the loader take a new file for it | 70 | It need only compare the files that are about to be loaded, but those are not known for sure beforehand |
| The supervisor, mostly for the loader's opens and for listings | 180 | Listings could carry the mark |

An aim of 1.2 leaves 300 ms there for all of them, so it needs the first two and most of the others.
Python's own code also took a third more samples, spread over its usual functions. The cause is not known; caches that go cold in those waits are a guess.

**A wrong guess.** The sandbox keeps Python from writing bytecode, but no module was compiled in these runs, since MPICH's had filled the caches. A fresh environment was not timed.
