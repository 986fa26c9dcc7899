# R71: a pause cut short the writes of children, to sockets and by `pwritev2`

**How it showed.** A rank's `python -u` child printed part of 8 MiB, with code 0, after `suspend` and `resume`.

**Cause.** A pause stops the whole process group, and [R7](r7-pause-cuts-stdout.md)'s fix reached only `write` and `writev` to a pipe, in a process that had attached.

**Fix.** Those two and `pwritev2` are redirected in every process that has the library preloaded, and are whole on blocking sockets too.

**Test.** `tests/bugs/process/pause-cuts-other-writes.py`.

**Cost.** That of R7 now falls on children too, and `pthread_cancel` does not wake their threads from a `write`. A static program is not reached, nor are `send` and its kin.

**Attacked** by running pipelines, a shell that traps `SIGPIPE`, Perl, gcc, a threaded `sort` and a failed `vfork` as children. All gave the right output.
By reading, a child whose signal handler only sets a flag stays in a half-done write until somebody reads or closes the pipe.
