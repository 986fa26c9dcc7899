# A176: `restart` took an empty input for the job's pipe

- **Found by** independent testing of the operator's tools.
- **How it showed.** The pipe had given nothing at the set. A restart with an empty one gave a total of 0 for 42, with code 0.
- **Cause.** A restart checks its files beforehand, and so restores them as under `--force`. That vouched for the input too.
- **Fix.** Only `--force` does, or an automatic restart that has [all that was taken](a108-auto-restart-skips-piped-input.md).
- **Test.** `tests/bugs/operations/restart-takes-empty-stdin.py`.
- **Cost.** None.
