# A108: an automatic restart skips piped input

- **Found by** independent testing of the operator's tools.
- **How it shows.** Stdin was a pipe that gave its first byte after the set. The total was 2 for 42, with code 0.
- **Cause,** from reading the code. Any bytes pass for the start of a pipe that was empty at the set, and the `exec` inherits the half-read pipe.
- **Open.** The launcher could decline the restart once it has read from a pipe. `tests/bugs/operations/auto-restart-skips-piped-input.py` is expected to fail.
