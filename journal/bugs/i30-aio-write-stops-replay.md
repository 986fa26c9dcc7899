# I30: `aio_write` stopped a replay

- **Found by** independent testing of the clients.
- **How it showed.** One killed rank ended a job that wrote snapshots in the background and a log meanwhile.
- **Cause.** libc's own threads are unseen, so the order of the file calls had no record.
- **Fix.** The caller carries out requests on the job's files at once. libc still does the notification, and requests on other files.
- **Test.** `tests/bugs/process/aio-write-stops-replay.py`.
- **Cost.** Such a request no longer overlaps with computing.
- **Left.** `lio_listio` gives 0 where such a request has failed; `aio_error` has the error.
