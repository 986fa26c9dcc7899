# A184: one bad bit in an undo log's `length` made every set useless

- **Found by** independent testing of the operator's tools.
- **How it showed.** `restart` said that there was no whole generation, although `log` was sound.
- **Cause.** Both copies of the log needed the one noted length, in the first 12 bytes of `length`.
- **Fix.** The length is stored twice, a block apart, under the same sync. A first fix took the log's size if that equalled the copy's, which failed once a rollback had shortened the log.
- **Test.** `tests/bugs/operations/one-bad-block-voids-undo-log.py`, and `one-bad-block-voids-shortened-undo-log.sh`.
