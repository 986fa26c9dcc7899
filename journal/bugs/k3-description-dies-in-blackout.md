# K3: a description that met a full disk was never written

- **Found by** independent testing of saved work and membership.
- **How it showed.** A job that was launched on full disks, and saved later, did not start again after a blackout.
- **Cause.** The write was tried once, and its failure only logged.
- **Fix.** It is tried again every five seconds. A disk that refuses it, or a staged file, counts as full, and no parcel counts as stored there.
- **Test.** `tests/bugs/operations/description-dies-in-blackout.py`.
- **Cost.** A machine's first parcel of a job waits for the job's files.
