# K3: a description that met a full disk was never written

- **Found by** independent testing of saved work and membership.
- **How it showed.** A job that was launched on full disks, and saved later, did not start again after a blackout.
- **Cause.** The write was tried once, and its failure only logged.
- **Fix.** It is tried again before each parcel is reported as stored, and every five seconds.
- **Test.** `tests/bugs/operations/description-dies-in-blackout.py`.
- **Cost.** A lock for each parcel.
- **Left.** A parcel still counts on a disk that takes it and then refuses the description.
