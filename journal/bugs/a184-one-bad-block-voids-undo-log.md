# A184: one bad bit in an undo log's `length` made every set useless

- **Found by** independent testing of the operator's tools.
- **How it showed.** `restart` said that there was no whole generation, although `log` was sound.
- **Cause.** Both copies of the log needed the one noted length, in the first 12 bytes of `length`.
- **Fix.** Without that, the log's size counts if it equals the copy's. The copy is never cut, so such a log has lost nothing.
  **Still open** where the copy is longer, as after a rollback: that log cannot be told from one that has lost its end, and is refused without the file's name.
- **Test.** `tests/bugs/operations/one-bad-block-voids-undo-log.py`, and for the rest `one-bad-block-voids-shortened-undo-log.sh`.
