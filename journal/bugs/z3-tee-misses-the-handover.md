# Z3: a wrapper's `tee` missed the handover

- **Found by** independent study of CI's random failures, in `wrapper-hands-rank-over.py`, `replay-discards-results.py` and `wrapper-is-lost-in-silence.py`.
- **How it showed.** A Python wrapper ran `program | tee log`, and the rank replayed. Of 64 jobs, 16 stopped, and two ended with code 0 and a log without its last line. Two of other runs hung.
- **Cause.** The first two are [I222](i222-replay-discards-tees-output.md). Reading its fix left these:
  - A guard that stops the job first looks whether the wrapper has resigned, and then waits for the runtime. A wrapper that resigned in between kept that for good, which is the hang.
  - A stand-in that a guard had granted could be given after the last search for stand-ins, if the guard or the supervisor was held up for 2 s, or the kernel hid the opener's call. Its bytes were then never compared.
  - A supervisor that was held up used up the 2 s for which the handover waits for other processes.
  - A process passed for idle if its call was hidden, or if it went from a page fault into a supervised call between two looks.
- **Fix.** The guard keeps looking while it waits. Before the last search, and between any two looks, the wrapper exchanges a word with each guard and then with the supervisor, which serve in order.
  A process is idle only if it is seen to sleep in the same unsupervised call before and after its state is read.
- **Cost.** Where the kernel hides the calls of a wrapper's other processes, the handover takes 2 s, and 4 s in a replay.
- **Tests.** The three scripts above. None of the four races has a test that fails without its fix: each needs a preemption within microseconds, or a kernel that forbids tracing.
- **Limit.** A `tee` that sleeps, or computes for 2 s, before it opens its file still stops a replay. Letting it write anew could overwrite what the program has written there since.
