# M19: a core dump took in the whole arena

With core dumps on, a rank that crashed began to write 512 GiB, and allocated each page of shared memory as it went: the kernel reads in the
holes of a shared mapping. The arena is now mapped with `MADV_DONTDUMP`. `tests/bugs/replay/core-dump.py` shows it.

**Cost.** A core file lacks the messages in the logs.

**Attacked** with a rank that had received 300 MiB and been restored from checkpoints three times, and so had mapped the arena anew. Its core file had 4 MiB.
