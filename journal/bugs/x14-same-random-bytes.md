# X14: every Python that a rank started drew the same "random" bytes

**How it showed.** Six helpers in two jobs printed the same `secrets.token_hex(16)`.

**Cause.** Until it attaches, a Python that may become the rank gets bytes that follow from its ticket, so that they replay.
A rank's child has no ticket, which left only the rank's number and the arguments.

**Fix.** A process without a ticket cannot become the rank, and gets the kernel's bytes.

**Test.** `tests/bugs/process/child-python-same-random.py`.

**Cost.** Such a child's hash order now differs from run to run, as under any MPI.

**Attacked** with helpers that do have a ticket, which repeated their bytes ([X66](x66-early-helpers-same-bytes.md)). The rank's own early bytes
could be guessed ([X42](x42-canary-from-launch-time.md)). A forked child, and the raw system call, get the kernel's.
