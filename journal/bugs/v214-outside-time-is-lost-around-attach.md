# V214: a time that another program has set is missed around an `attach`

- **Found by** seed 1802180630 of the [file oracle](../file-oracle.md), once. Five more runs were right.
- **How it shows.** A rank writes a file, and the launcher is lost before it has committed that. Another program then sets that file's time. After `attach` the file has the present time, and the job ends with 0.
- **Cause.** The successor knows from [the ledger](../proof-or-refusal.md) that the write is made. It still writes the same bytes again, since after a failed sync they may be in the cache alone. That moves the file's time. Appends did the same.
- **Narrowed.** It puts the time back after such a write, if the file's status has changed since its last write (`disk::write_again`). Otherwise the time moves as before, as if the write had been delayed.
- **Tests.** `tests/bugs/operations/attach-replaces-others-time.py` holds the launcher's sync, so no timing decides. `attach-without-ledger-replaces-others-time.sh` is expected to fail.

**Open.** The time is still replaced in these cases. The last two are from reading.

- Without the ledger, as after a power cut or on another computer, a write by position is repeated as a new one. The successor could keep the time if all pages in doubt have their last versions.
- The file is another user's, so the launcher may not set its time.
- The time is set, or the successor is lost, amid the calls that read the time, write and put it back.

To leave out the second write would close the last two. That needs a proof that the disk has the bytes, such as a read with `O_DIRECT`, which was not tried.
