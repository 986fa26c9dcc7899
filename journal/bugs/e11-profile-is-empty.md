# E11: the profile of a program that is built with `-pg` is empty

- **Found by** independent testing of clients and connectors.
- **How it shows.** `gmon.out` has 20 bytes for 2,525, and the code is 0.
- **Cause.** glibc writes all but the header by an inline `writev`, which meets the placeholder descriptor.
- **Fix.** Within `_mcleanup`, `open` gives a file in memory, which is copied to the job's afterwards.
- **Test.** `tests/bugs/process/profile-is-empty.py`.
- **Cost.** A replay takes other samples, so a rank that is lost between this write and its exit stops the job (from reading the code).
