# A107: a job went on without its scratch files

- **Found by** independent testing of the operator's tools.
- **How it showed.** A reboot of the launcher's computer emptied `/dev/shm`. After `attach` or `restart` a sum was 2 for 42, with code 0.
- **Cause.** Only open files were looked for.
- **Fix.** Both also look for each temporary name that the job has written and not removed. After a reboot or on another computer, a missing one needs `--force`. Those names are now noted under `--tmp rank` too.
- **Test.** `tests/bugs/power/reboot-loses-scratch-file.py`.
- **Cost.** A standby on another computer needs `--force` even for a file that the job would never have read again.
- **Left.** During the same boot, a missing file only draws a warning: another program may rightly have taken it, or a command removed it unseen. Under `--tmp rank` without an archive, commands' files may not be noted. Those in a folder that was renamed are forgotten.
  `attach-goes-on-without-scratch-file.py` shows that, and is expected to fail.
