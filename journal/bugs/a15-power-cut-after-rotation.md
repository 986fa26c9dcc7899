# A15: a power cut after a rotation voided the archive

- **Found by** independent testing of power cuts.
- **How it showed:** `restart` called a kept copy damaged, even with `--force`.
- **Cause:** a removed file was kept by a hard link, and its checksum covered bytes that were only in the page cache.
- **Fix:** the file is synced before its checksum is logged.
- **Test:** `tests/bugs/power/power-cut-after-rotation-voids-archive.py`, which fails without the fix.
- **Cost:** one more sync for each old file that an archived job removes or replaces.
