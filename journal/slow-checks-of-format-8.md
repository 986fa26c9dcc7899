# The slow checks, with format 8

**Question.** `make test` leaves out the checks that take long. Do they bear out that no known way to lost data or a wrong answer is left?

**They do not.** Two such ways are open. Before that, they and one failure of the suite showed [A201](bugs/a201-child-lives-beside-second-run.md). All ran on six cores of a crowded host, several at a time, with their temporary folders in memory.
The builds were 329c514c, before that fix; 7ab64000, with its first part; and dea360d7, with all of it.

| Check | Build | Result |
| --- | --- | --- |
| `rescue-check` | 329c514c | 2 of 109 seeds failed: 1799577881 and 1799578033. `restart` refused for good, for a change that the undo log lacked. Both had children on a local pool, which fits A201; it did not recur in the 364 seeds since. |
| | 7ab64000 | 2 of 164 failed: 1799579485 and 1799579581, with [a needless code 1](proven-appends.md#bytes-of-unknown-origin-must-come-back) after power cuts. The second failed on 329c514c too, in 4 runs of 4. |
| | dea360d7 | **1 of 200 failed,** from 1799580663 on: 1799580714, with the refusal below. No byte was lost or wrong. |
| `codes-check` | 329c514c | All 23 codes passed. |
| `files-check` | 45435afe | None of 60 seeds failed. |
| | dea360d7 | 1 of 840 failed: 1799880599, with [a stale mapping](bugs/m40-mapping-misses-writes.md#a-write-between-a-childs-two-runs), which bdc61252 fixes. |
| | bdc61252 | **3 of 2,040 failed:** 1800580705 and 1802180630 with wrong results and code 0, and 1800880639 with a needless code 1. They are described below, and none is fixed. |
| A notice to a copyset, parted node mates, Slurm's tasks, Open MPI's variables, a rank's own name, `SIGUSR2` | 329c514c and dea360d7 | All six hold. |
| A lookup through sssd, and a command's `fchmodat2` | 45435afe | Both hold. |
| A restart of a job that writes Zarr, ten times | 45435afe | No panic. One ended with the right values, and nine with code 1, since the replay makes other file calls. |

**The seeds of `files-check` that are left.**

- **1800580705** loses a write. A long-lived child of rank 1 empties and writes a file, and other processes write it later. Rank 1 is killed, and the child's second run writes the file anew over theirs.
  The guard allows that to a rank's last act, whoever else has written the file since. It failed in 3 runs of 3 on 329c514c too.
- **1802180630:** another program sets a file's time just after a change of launcher, and a rank's `fstat` and `stat` then give another time. It showed once, and in none of five more runs. [Its cause](bugs/v214-outside-time-is-lost-around-attach.md) was found later.
- **1800880639** ends with 1 although all is complete, in 4 runs of 4 on 329c514c too. A rank is killed amid a child, and its machine later drains. That child's outputs seem to stay listed, and another program has one open, so no copy is possible.

**The refusal that is left.** A launcher was killed after it had noted that it would make `out/f`, and the name was not there afterwards. Another program had since made files in that folder.
So `attach` could not rule out that this program had removed it, and [refused](proof-or-refusal.md), naming the file, as [the manual](../docs/operating.md#the-limits-of-attach) says. The check allows that cause only after a power cut.
To go on would be a guess, and the check was not loosened, so `make rescue-check` can fail by this. It did once in the 473 seeds above.

**The scripts of open bugs.** The last lines of all 86 that failed in one run of the suite were read, and the scripts themselves where those did not show the job's code. In these the job ends with 0:

| Bug | Why it is no wrong result |
| --- | --- |
| I149, V22, M460, and the others about time or room | They ask for a checkpoint, for progress or for fewer reads. |
| M2 | MPI allows either order, and [stock MPICH varies too](bugs/m2-fetch-after-start.md). |
| G31 | The script's `cat` is refused, and the script ignores that. |
| X41, G20, G21, H850 | They are about confinement. |

K141 publishes a line that it should not, but its job halts.
