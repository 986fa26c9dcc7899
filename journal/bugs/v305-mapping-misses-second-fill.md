# V305: a mapping misses a second fill

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** A child fills its rank's file, and the rank maps it. Another child changes it in place. Once that has ended the mapping still has the old bytes: 33 for 10, with code 0. Before the fill the job stopped at the first read. It is right where the folder is shared.
- **Cause.** From reading: a mapping shows children's writes by showing the real file, which on that machine is not the launcher's.
- **Test.** `tests/bugs/process/mapping-misses-second-fill.py`.
- **Open.**
