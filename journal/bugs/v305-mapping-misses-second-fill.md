# V305: a mapping misses a second fill

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** A child fills its rank's file, and the rank maps it. Another child changes it in place. Once that has ended the mapping still has the old bytes: 33 for 10, with code 0. Before the fill the job stopped at the first read. It is right where the folder is shared. Review found the same for a hard link, which read as empty once a child had rewritten and removed the first name.
- **Cause.** From reading: a mapping shows children's writes by showing the real file, which on that machine is not the launcher's.
- **Test.** `tests/bugs/process/mapping-misses-second-fill.py`.
- **Fix.** The job stops at a shared mapping or a hard link of a filled file, as it did before the fill. A file that is mapped already is not filled.
- **Cost.** It stops even if no child would change the file again. A stop at the later change would come too late, since the rank can read its mapping while that child lives.
