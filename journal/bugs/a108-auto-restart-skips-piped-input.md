# A108: an automatic restart skips piped input

- **Found by** independent testing of the operator's tools.
- **How it shows.** Stdin was a pipe that gave its first byte after the set. The total was 2 for 42, with code 0.
- **Cause.** Any bytes pass for the start of a pipe that was empty at the set, and the `exec` inherits the half-read pipe.
- **Fix.** Under `--auto-restart` the launcher keeps what it takes from a pipe, and its successor's input begins with that (`files/src/taken_input.rs`).
  Beyond 64 MiB the successor gets no input, and stops if the rank reads on.
- **Test.** `tests/bugs/operations/auto-restart-skips-piped-input.py`.
- **Cost.** That memory.
