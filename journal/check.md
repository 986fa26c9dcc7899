# How `check` tells what a fault changed

Of four real programs that run rightly under faults, the first `check` approved none and condemned two. It compared whole
files, and real programs print timings and dates.

**Decision.** The first run writes down its clock readings, seeds and process ids, and the other runs are given the same
(`rank/src/rerun.rs`). Each still records and replays its own, so recovery is exercised in full. Output can then be compared
byte for byte. What still differs is compared line by line with two or three undisturbed runs (`cli/src/trial/comparison.rs`).

| Option | For | Against |
| --- | --- | --- |
| Leave out what differs between undisturbed runs (not built alone) | Needs nothing in the rank | A timer that reads 0.00 twice and 1.20 after a stall is blamed on the fault. HPCG picks its amount of work by the clock, and names its files by the date. A varying result looks like a timing. |
| A clock that counts its readings (not built) | No files | A program that runs for a set time would do another amount of work. |
| **Repeat the first run's readings** | Exact, also in binary files and file names. The unprotected run does the same work, so the slowdown is fair. | Three system calls a reading, in `check` only. Scripts and other threads keep their own clocks. |

## Verdicts

Four ranks on three cores of a shared host, with no `--ignore`. The slowdown is of one run each, and noisy.

| Program | Verdict | Output | Slowdown |
| --- | --- | --- | --- |
| MITgcm, baroclinic gyre | safe | stdout and 503 files, byte for byte | 1.09 |
| HPCG | safe | byte for byte, its dated files too | 1.13 |
| NAS CG, MG, FT and LU, class A | safe | byte for byte | 1.00 to 1.38 |
| ScaLAPACK's `xdlu`, `xdqr`, `xdllt`, `xdinv` | safe | byte for byte | 1.03 to 1.33 |
| ScaLAPACK's `xdsep` | safe then; now it needs `--ignore` | about 15 lines of residuals differ in every run | 0.83 to 1.37 |
| `fickle` with `counter`, `seed`, `pid` or `segment` | not safe | the rank, line or mapping is named | |
| `fickle noise` | cannot tell | the line is named | |

## Wrong guesses

- *Killing all ranks at once tests them all.* It let `seed` through: a replay is compared with what survivors received.
  Ranks are now killed in two halves.
- *A line on which three undisturbed runs agree is steady.* `xdsep` sums in the order of its wildcard receives, and was
  condemned. Lines with the same words as a varying line now count as varying, and a program with wildcards is never
  condemned for its output alone. Nor is it [called safe](bugs/h10-check-excuses-results.md) until the user has left those lines out.
- *A run of three seconds has time for a checkpoint.* FT did not, so ranks run a quarter of the time until the first is saved.
