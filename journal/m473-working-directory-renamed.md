# M473: a rank's working directory does not follow another's rename

**How it shows.** Rank 1 had entered `current`. Rank 0 renamed that and made a new one. Rank 1's next file was made in the new folder, with code 0.
Without a new folder of that name its calls fail with `ENOENT`. It is the same if a command renames it.

**Cause.** The working directory is a path, which follows only its own rank's renames ([M41](m41-rare-file-calls.md)).

**No fix has been tried.** The rank could hold its directory open and check it as it does a folder's descriptor. But then every relative name after a message, and `getcwd`, would wait for the launcher,
which would need a descriptor for each rank. The kernel's working directory cannot serve, since the machine may lack the folder, and a replay would find it renamed too early.

**Test.** `tests/bugs/process/working-directory-renamed-by-another.py`, which is expected to fail.
