# R432: a stranger's SIGTERM, passed on by a wrapper, stops a solver early with code 0

- **Found by** independent testing of the fix of H961.
- **How it shows.** Ranks run under `timeout`, or under a Python wrapper that passes SIGTERM on. A process outside the job sends SIGTERM to one rank's wrapper. The program's handler runs, all ranks stop after that step, and the code is 0, as in H961. A signal to the program, or to the whole group at once, makes the rank replay.
- **Cause.** `is_family` in `rank/src/signals/origin.rs` trusts the parent, and nothing looks at who has signalled that.
- **Fix.** The rule of [H961](h961-shutdown-cuts-job-short.md) now holds in three more places.
  - A wrapper has the library between the kernel and its handlers. If the supervisor finds it among the rank's ancestors, a stranger's request to end is dropped there, so there is nothing to pass on. Its own timer's signal arrives as before.
  - `sigwait`, `sigwaitinfo` and `sigtimedwait` treat it as a handler does.
  - A sender that has ended was taken for a child. Now the supervisor, which sees every `kill` of wrappers and children, is asked whether any has ever sent that signal.
- **A first version** knew a wrapper by its having handed the rank's place on. But `timeout` never joins. The test passed once all the same, since it let the solver finish while the wrapper's `kill` waited for the supervisor; a crowded run showed it.
- **Rejected.** Swallowing the wrapper's `kill` in the supervisor. The wrapper would still act on the signal: `timeout -k` sends `SIGKILL` next, and others exit.
- **Cost.** One request to the supervisor, only when such a signal comes.
- **Test.** `tests/bugs/process/forwarded-sigterm-cuts-job-short.py`. Its first form waited for the rank to be restored, which a dropped signal does not cause. It now waits for the delivery, and has eight more cases.
- **What is left,** from reading. The signal still arrives if the program takes it by `signalfd`; if it is passed on by a child, or by a wrapper without the library, such as a static one; or if a process of the rank has sent that signal before, and this sender has ended or aims at the wrapper.

Open for those. `tests/bugs/process/sigterm-by-signalfd.py` shows the case of `signalfd`, and is expected to fail.
