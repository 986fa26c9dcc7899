# Y6: an earlier job deleted a new job's only set

- **Found by** independent testing of the operator's tools.
- **How it showed.** The operator deleted a running job's archive, as a refusal advised, and launched another job there. The earlier job's next set deleted the new job's, and `restart` went on with the wrong job.
- **Cause.** The mark was checked before the wait for a generation, and not afterwards.
- **Fix.** Uploads, the release, the index and each deletion need the job's own mark. During the uploads a thread reads it every second, so that a store which hangs does not make the replicas' pins lapse.
- **Test.** `tests/bugs/operations/old-job-deletes-new-jobs-set.py`.
- **Cost.** Those reads.
- **Left.** An upload that is under way when the place changes hands may still land there. It gets no index.
