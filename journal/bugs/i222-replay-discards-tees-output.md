# I222: a replay discarded what `tee` wrote beside a wrapper's program

- **Found by** a test that failed now and then: the case `tee` of `tests/bugs/process/wrapper-is-lost-in-silence.py`.
- **How it showed.** A Python wrapper ran `model | tee -a log`, and the rank replayed from its start. In 8 of 50 runs the log lacked its last line, and the code was 0.
- **Cause.** The handover records which files are being written beside the program, once all other processes sleep. But `tee` also sleeps while its `open` waits for the supervisor.
  The replay then took the log for finished, and gave `tee` a stand-in, whose bytes are compared only up to the handover.
- **Fix.** A replay stops at the handover if another process still has such a stand-in, and none is given from then on. And a process that waits for the supervisor counts as running.
- **Later** the case `tee` of `wrapper-hands-rank-over.py` once stopped needlessly. By reading, a process that ran just as its call was looked up, and was in its next supervised call
  when its state was read, still passed for idle. The kernel's word that it runs now counts.
