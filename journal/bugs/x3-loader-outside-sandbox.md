# X3: the launcher and every agent ran the program's code outside the sandbox

**How it showed.** A program that was linked with `--audit` read the token file, as the launcher and on every agent.

**Cause.** Libraries are listed by running the dynamic loader, which runs audit libraries even then.

**Fix.** `agent/src/loader.rs` runs it in the job's sandbox with nothing writable, for at most 60 s and 1 MiB of output. The
paths that it prints are the job's word, so each is held against the policy as it is opened, before it is hashed or staged.
It is started like a rank, without `fork`, which would stall the agent.

**Test.** `tests/bugs/security/loader-runs-job-code.py`.

**Cost.** Two sandboxes for each listing: six at a launch, and two on each machine. A library in a private folder that only
the program's `RPATH` or `--stage-also` names now needs `--allow-read` to be staged.

**Attacked** by reading the loader and staging for paths through `/proc` and links. Nothing was found.
