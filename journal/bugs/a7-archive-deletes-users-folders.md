# A7: `--archive` deleted the user's folders

- **Found by** independent testing of the operator's tools.
- **How it showed:** four folders called `generation-N` were gone, with code 0.
- **Cause:** any place without a mark was claimed, and pruning goes by name.
- **Fix:** a new job refuses a place that has no mark and something named like a set.
- **Test:** `tests/bugs/operations/archive-deletes-users-folders.py`, which fails without the fix.
- **Cost and limits:** one listing at launch. Such a folder that is made later, or a store that is down at launch, is not noticed.
