# K15: a power cut emptied the staged files of a copied data folder

- **Found by** independent testing of the core.
- **How it showed.** The job had been saved since the copying, and could not be restored.
- **Cause.** The folders that an agent syncs as it starts ([S842](s842-found-files-not-synced.md)) did not include `staged`.
- **Fix.** They do.
- **Test.** `tests/bugs/power/copied-folder-loses-description.py`.
- **Cost.** One sync for each staged file, at the start.
