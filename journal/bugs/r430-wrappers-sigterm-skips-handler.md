# R430: a wrapper's own SIGTERM kills its program, whose handler never runs

- **Found by** independent testing of the fix of H961, which caused it.
- **How it shows.** A Python wrapper starts the program in a new session and asks it to stop: by `os.killpg`, with a shell in between, or by a `kill` command. The program dies without its handler, so what that would have saved is lost, and the job ends with code 1. Before that fix it ended with 0. `SIGINT` does the same.
- **Cause.** `is_family` in `rank/src/signals/origin.rs` knows only the parent, the children and the process group. A grandparent or a sibling in another group passes for a stranger.
- **Test.** `tests/bugs/process/wrappers-sigterm-skips-handler.py`.
- **Fix.** See [H961](h961-shutdown-cuts-job-short.md), whose first version had caused it.
