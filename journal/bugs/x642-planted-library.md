# X642: a job's library ran outside the sandbox, in programs that the launcher starts

**How it showed.** The launcher's `LD_LIBRARY_PATH` named a folder in the job's directory. The job put a library there and took a file lock. The keeper of its locks loaded that library, unconfined, and so did the `rm` that removes a local pool's folder.

**Cause.** Such programs inherited the user's settings for the dynamic loader, which are meant for the job.

**Fix.** Whatever starts outside a sandbox once a job may have run gets no `LD_LIBRARY_PATH`, `LD_PRELOAD` or `LD_AUDIT` (`without_loader_settings` in `sandbox/src/process.rs`).
That is the keeper, the relay of a rank's calls, `rm`, `cp`, an agent that starts itself again, and a local pool's later agents.

**Test.** `tests/bugs/security/planted-library-runs-outside.py`, for the keeper and `rm`.

**Cost.** Those programs must find libc and `libgcc_s` without these variables.

**The limit.** What you start yourself with such a setting, a later `holdfast` too, loads what the job has left there.

**Attacked** with a job that needs both `LD_LIBRARY_PATH` and `LD_PRELOAD`, takes locks and runs commands, under `check`, and under `chaos` on later agents. It was right. The `PATH` was another way out: [X700](x700-planted-program.md).
