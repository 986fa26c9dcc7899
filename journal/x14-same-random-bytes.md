# X14: every Python that a rank started drew the same "random" bytes

**How it showed.** Six helpers in two jobs printed the same `secrets.token_hex(16)`.

**Cause.** Until it attaches, a Python that may become the rank gets bytes that follow from its ticket, so that they replay.
A rank's child has no ticket, which left only the rank's number and the arguments.

**Fix.** A process without a ticket cannot become the rank, and gets the kernel's bytes.

**Test.** `tests/bugs/process/child-python-same-random.py`.

**Cost.** Such a child's hash order now differs from run to run, as under any MPI.
