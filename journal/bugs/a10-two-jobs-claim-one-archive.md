# A10: two jobs could claim one archive

- **Found by** a review of the design.
- **How it showed.** Two jobs that were launched together both ran with one archive.
- **Cause.** The mark was read and then overwritten. A user's own empty or binary file called `job` was overwritten too.
- **Fix.** The first mark is made by `link`, or in a bucket by a conditional write, and read back. A new job overwrites nothing.
- **Test.** `tests/bugs/operations/two-jobs-claim-one-archive.py`.
- **Cost.** One more read at launch.
- **Left.** A store without conditional writes has only the reading back.
