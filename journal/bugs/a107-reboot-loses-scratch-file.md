# A107: a job went on without its scratch files

- **Found by** independent testing of the operator's tools.
- **How it showed.** A reboot of the launcher's computer emptied `/dev/shm`. After `attach` or `restart` a sum was 2 for 42, with code 0.
- **Cause.** Only open files were looked for.
- **Fix.** Both also look for each temporary name that the job has made and not removed, even of an empty file, and a missing one needs `--force`. The names follow a folder that the job renames.
  Such a call may fail unseen, so the file may have either name. Commands are supervised under `--tmp rank` and `--tmp shared` too, so that their files are noted.
- **A command that outlives its launcher** may remove its own files, which at first made `attach` refuse an ordinary job; and the files that it made were on no record.
  Its supervisor now lists each temporary name that it makes, renames or removes (`system_calls/temporary_names.rs`). A launcher applies that list to its claims before it judges anything else, and commits how far it has read.
  The list has the calls that the launcher has heard of too, since that may be killed before its next commit. A first form had only hashes of freed names, which could excuse a missing file but not name one.
  A note comes before its call, so `attach` looks again for 3 s before it refuses.
- **Tests.** `tests/bugs/power/reboot-loses-scratch-file.py`, and `attach-goes-on-without-scratch-file.py`, `attach-misses-moved-scratch-file.py`, `attach-misses-file-that-command-removed.py` and `attach-misses-late-scratch-file.py` in `tests/bugs/operations`.
- **Cost.** It takes `--force` even for a file that the job would never have read again, or that another program has rightly taken. At first that case only drew a warning during the same boot, which let a wrong sum pass.
