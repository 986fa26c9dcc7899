# T3: one oversized job paused the others

- **Found by** independent testing of saved work and membership.
- **How it showed.** A rank of 400 MiB was launched on disks of 400 MB. A job of 4 MiB beside it stood still, and was told that those disks were full.
- **Cause.** One parcel that did not fit marked the whole disk as full.
- **Fix.** A disk is full for the jobs whose writes it has refused, and is tried again for each by that job's own needs (`FullFor` in `cluster/members.rs`).
- **Test.** `tests/bugs/operations/oversized-job-pauses-another.py`.
- **Cost.** A disk that is full indeed takes one log entry for each job, and each job learns of it by a write of its own.
- **Left.** A machine whose disk is full for any job gives up its seat if another can take it, and `status` calls it "disk full".
