# K10: a holder whose mount of the program's folder hung stopped all saves

- **Found by** independent testing of the core.
- **How it showed.** The machine ran no rank. Nothing was saved or repaired, the job said `running`, and two later losses lost it.
- **Cause.** Since K2, a parcel counts only once the job's staged files are on the same disk. Fetching those waited for a lock, which the check of the
  user's files held while it hung.
- **Fix.** A holder asks its peers first, and reads the user's file only if none gives it. Its threads take turns at writing, under a lock that is
  never held while a user's file is read (`agent/src/staging.rs`).
- **Test.** `tests/bugs/operations/holder-with-hung-mount-stops-saves.py`.
- **Cost.** A machine that is given a parcel before its check is done fetches the program over the network.
