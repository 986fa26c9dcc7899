# J9: a job can leave set-user-ID files

- **Found by** an independent review of the guards.
- **How it shows.** A job sets the set-user-ID bit of a file. The bit stays, so another local user could get your account.
- **Cause,** by reading. Neither the file service nor `sandbox/src/filter.rs` refuses those bits.
- **Test.** `tests/bugs/guards/job-leaves-setuid-file.py` is expected to fail.

**Open.**
