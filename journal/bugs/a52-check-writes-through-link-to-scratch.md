# A52: `check` wrote through a link to a scratch folder

- **Found by** independent testing of the operator's tools.
- **How it showed.** The real restart file there was overwritten, and a random result there was called safe.
- **Cause.** Only links into the job's directory were turned, and only that directory was copied and compared.
- **Fix.** All that a run could write through a link is copied, and its original is read-only.
- **Test.** `tests/bugs/operations/check-writes-through-link-to-scratch.py`.
- **Cost.** Linked inputs in writable places count against the limit of 8 GiB for a copy. A folder that all users share, such as `/tmp` itself, is not copied.
  Nor is an `--allow-write` folder that the program names by its own path: the tutorial says so.
