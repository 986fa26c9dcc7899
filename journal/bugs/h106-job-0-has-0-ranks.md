# H106: the launcher said "job 0 has 0 ranks"

**How it showed.** In the promise check, when a machine was lost just before a job was accepted. The job's true number was then never given.

**Cause.** The first remark introduces the job, and this one came before there was any.

**Fix.** The introduction waits until the job has been accepted (`Progress::introduce`).

**Test.** `a_loss_before_the_job_is_accepted_does_not_introduce_it` in `crates/cli`.

**Cost.** None.

**Attacked** with ten jobs on one pool, each begun within half a second of a machine's loss or restart. Three heard of the loss before they were accepted, and all gave their true number and size.
The summary counts such a loss as the job's. By reading, `attach` has the right number from the earlier events, and `report` begins at the acceptance.
