# V301: a filled file outlives its removal

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** A child fills its rank's file, and the next removes it or moves it out. A rank that counts whatever is left there printed 20 for 10, with code 0. Ten such files of 4 MB, of which the rank removed only the last, left 35 MB at the launcher. Before the fill they were empty.
- **Cause.** A removal on the machine changed nothing at the launcher.
- **Test.** `tests/bugs/process/filled-file-outlives-its-removal.py`.
- **Fix.** The launcher empties the file again. If a rank has it open, it keeps the bytes for that descriptor, and a read by name stops the job. The empty file stays, as before the fill.
