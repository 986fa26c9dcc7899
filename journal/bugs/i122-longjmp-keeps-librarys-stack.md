# I122: a `longjmp` out of a callback left the library on the program's stack

- **Found by** a review of what the journal admits.
- **How it showed.** After a `longjmp` out of an error handler, uninitialised bytes differed in a replay, so one loss ended the job.
- **Cause.** The second stack still counted as in use.
- **Fix.** `longjmp` and its kin give it back if they lead to a caller of the library. That reads the stack pointer in a `jmp_buf`; with another layout nothing is given back.
- **Test.** `tests/bugs/process/longjmp-keeps-librarys-stack.py`.
- **Cost.** A few dozen instructions for each jump.
