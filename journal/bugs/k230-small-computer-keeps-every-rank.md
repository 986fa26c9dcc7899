# K230: a small computer keeps every rank in its memory

- **Found by** independent testing of the fix for Y1, which causes it.
- **How it shows.** One computer has six agents, and a head has one with `--slots 0 --memory 128M`. Under `--checkpoint-in-memory` the head holds every rank, and its agent takes 233 MiB where it took 18. That grows with the job's whole state, and the job does not fall back to the disks.
- **Cause.** The preference among holders (`protocol/src/cluster/placement/copysets.rs`) puts `beside` before `overfills`, and `Computers::thin_out` ignores memory. `Job::lacks_memory` counts only a machine's own ranks.
- **Test.** `tests/bugs/recovery/small-computer-keeps-every-rank.py`.

Open.
