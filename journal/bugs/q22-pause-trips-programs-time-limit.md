# Q22: a pause trips the program's own detector of hangs

- **Found by** independent testing with users' programs.
- **How it shows.** A program aborts if a message is late by its clock, and the job pauses for a replacement. The program aborts as soon as the job resumes.
- **Cause,** by reading. The survivors' clocks run on during a pause.
- **Test.** `tests/bugs/operations/pause-trips-programs-time-limit.py` is expected to fail.

**Open.**
