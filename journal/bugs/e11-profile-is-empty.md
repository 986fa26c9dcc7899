# E11: the profile of a program that is built with `-pg` is empty

- **Found by** independent testing of clients and connectors.
- **How it shows.** `gmon.out` has 20 bytes for 2,525, and the code is 0.
- **Cause,** inferred. glibc writes all but the header by an inline `writev`, which meets the placeholder descriptor.
- **Open.** No fix has been built.
- **Test.** `tests/bugs/process/profile-is-empty.py` is expected to fail.
