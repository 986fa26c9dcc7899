# A177: `check` ran in a real `--wdir`

- **Found by** independent testing of the operator's tools.
- **How it showed.** With `--wdir ../case` the real restart file went from 1000 to 1003, and the verdict was safe, on 0 files.
- **Cause.** Only the current directory and its links' targets were copied.
- **Fix.** The copy gets a link `.wdir-N` to each working directory elsewhere, so the rule for links copies and compares it. No run begins unless all its ranks start in copies.
  Folders of `--allow-write` stay the real ones, as the tutorial says.
- **Test.** `tests/bugs/operations/check-runs-in-real-wdir.py`.
- **Cost.** `check` cannot tell for a `--wdir` that all users share, or that holds the current directory, nor for one outside a read-only current directory. The path `../case` leads to the original, read-only.
