# I102: a silenced rank could not print after a restore

- **Found by** independent testing of clients and connectors.
- **How it showed.** With one `/dev/null` as all three standard streams, a restored rank's writes gave `EBADF`.
- **Cause.** Descriptor 0 was taken for the agent's `/dev/null`, which is read-only, and the others for its duplicates.
- **Fix.** Such a device is always opened anew, with its own flags.
- **Test.** `tests/bugs/process/silenced-rank-cannot-print.py`.
- **Cost.** None.
