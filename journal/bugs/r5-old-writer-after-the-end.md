# R5: a replaced process woke and overwrote a later job's output

**How it showed.** A machine stood still in a bulk write and was given up. The job was cancelled, and another wrote the same file and ended well. Then the old
process woke, and megabytes of that file became its own.

**Cause.** A file was fenced only when a replay came to the write. The launcher kept no list of grants.

**Fix.** Open grants are part of the state of each open file, and so of the diary. However a job ends, its launcher fences those that are left before it says
`finished`. If it has no launcher, `holdfast cancel` does so from the diary. Until the end the old process can only write what its replay will, and that fences it as before.

**Tests.** `tests/bugs/histories/old-writer-spoils-next-run.py`, `power/stale-writer-after-job-end.py` and `power/stale-writer-without-launcher.py`.

**Cost.** A job that ends in the middle of a bulk write waits for a copy of that file. The diary's format changed.

**Attacked** with a job that has no launcher and is cancelled from elsewhere, which is [L17](l17-nobody-fences.md), and with a launcher that stands still itself, which is [L19](l19-stopped-launcher-wakes.md).
