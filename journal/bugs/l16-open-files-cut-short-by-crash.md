# L16: files that were still open were cut short when a crash ended the job

**How it showed.** While [L3](l3-closed-files-cut-short.md) was being fixed. Eight ranks had each written 20 MiB and passed a barrier when one crashed; their files had 4 to 7 MB.

**Cause.** The decree of the last crash ended the job at once, and the launcher never got what the ranks' machines still held.

**Fix.** The rank's machine first tells the launcher, which treats the crash as an abort: it fetches what all ranks have written, and ends the job with the same code and
reason. The decree follows only if the job has no launcher, or that has not ended it within 15 s.

**Test.** `tests/bugs/process/crash-truncates-open-files.py`.

**Cost.** Such a job ends at least 250 ms later. The protocol has one more frame.

**Attacked** only by reading the change, which showed no fault.
