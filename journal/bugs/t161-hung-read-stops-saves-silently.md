# T161: a holder whose reads hung stopped the job, which said `running`

- **Found by** independent testing of the core.
- **How it showed.** Nothing was saved, the logs filled, and the ranks stood still for 99 s of 100.
- **Cause.** A holder reads its last image as the base of the next. Only writes of records, and transfers of logs, were watched.
- **Fix.** Reads of stored parcels are watched too (`net/src/blob_store/reads.rs`). After 8 s in one, the job says `paused` and names the disk.
- **Test.** `tests/bugs/operations/hung-read-stops-saves-silently.py`.
- **Cost.** A mutex is taken twice for each read of 512 KiB. Every job with a part on that machine says so, even before it stands still.
- **Left.** By reading, a disk that completes writes of records and none of parcels is not named.
