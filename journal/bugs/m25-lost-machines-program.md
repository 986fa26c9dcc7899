# M25: a restore mapped the lost machine's copy of the program

**How it showed.** Where machines see each other's data folders, one flipped bit in the lost machine's staged program gave another answer with exit code 0.

**Cause.** The restorer tried the path in the image first, and checks only a file's size and build id.

**Fix.** It tries this machine's copy first, which the agent has checked, and then the file that was staged. `tests/bugs/histories/restore-maps-lost-machines-program.py`
shows it. It costs nothing.
