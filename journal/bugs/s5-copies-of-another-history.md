# S5: machines deleted the only copies when histories disagreed

**How it showed.** Three machines that a paused job waited for came back after a `rebuild`, found their history superseded, and
deleted every checkpoint. And after a power cut, one seat with a disk from when it was alone served first; the four current seats
followed it, and deleted the job.

**Cause.** `Machine::start_over` ended every job. A machine gave way to whoever served, and a seat was wiped for any majority, even of one.

**Every place that deletes a checkpoint or a determinant log**, and its proof now:

| Where | Proof |
| --- | --- |
| `Machine::delete_ended_jobs` | The job has ended, and the records name its submitter, not just its number. |
| `Keep::follow_layout`, and the removal of parcels that no record names | The job's log has other holders for the rank. `Machine::review_copies` has first shown that the copy is of that history. |
| `Estate::adopt` | A newer checkpoint is saved. |
| Inquests and revivals, which cut logs | The same history has voided those outcomes. |
| `start_over`; a disk or a job that the log does not know; records that cannot be read | None, so they delete nothing any more. |

**Fix.** Each record has a `Provenance`: the job's submitter, and the digest of the cluster log at the muster in which the copy last changed.
The job keeps the digest of each muster. On joining, copies whose provenance is in that list count. The others would give a wrong answer, since
their stamps and epochs mean something else here, so they are linked into `set-aside/` first (`machine/retention.rs`).
A log that has only gained unsettled outcomes since is cut back instead. At first it was set aside too, and a job with wildcards waited for good, because the last
outcomes before the cut reached the disk after the fork (`rebuild-with-outcomes.sh`).
A machine with a running job gives way in its own era only when most of its seats serve the other history (`Seating::gives_way`). A seat that
is being resumed ignores an etcd with too few voters to be its own, and is not wiped before its agent has joined.

**Tests.** `tests/bugs/run.py S5`, and the unit tests of `machine/retention.rs`.

**Cost.** The formats of records, surveys and the pool's state changed. A running job keeps 16 bytes for each muster. `set-aside/` takes room until the
operator deletes it, also on a machine that was away for 1,000 jobs. Two histories that both have running jobs and seats stay apart until the operator stops one.

**Tried.** A side whose job ran on with its launcher put off giving way until that job had ended. The job then ended with the right output, but the old coordinators were not fenced meanwhile,
so that was undone ([L114](l114-old-side-not-fenced.md)).

Counting the other history's copies as if they were the pool's own was tried too, by leaving out the check of their provenance. The script's job still waited for three ranks.

**What is left.** No command brings a copy back from `set-aside/`. If the superseded side ran the job on, and the other has no copy of some rank, the job waits for good.
Cutting such a copy back to the fork was considered: its older checkpoint is gone by then, and its `settled` would vouch for outcomes that it never had.
No rule can mix the two either. A checkpoint from after the fork has read messages that the surviving history's ranks may never send, and their senders have trimmed what an earlier one would need.
Only all of the other side's copies together fit, with the output of that side's launcher. To use them is to restart the job from `set-aside/` as from an archive, which no command does yet.
Nor would it be safe as things are: an archived set has the launcher's checkpoint and outcomes that were cut at one moment, where these have neither. It takes a revival by the ledger that they belong to, and a machine that starts over discards that.

**Attacked** by reading. An agent that must set copies aside on a full disk exits, and deletes nothing. `operations/rebuild-supersedes-the-running-side.py` shows what is left.

**Since then.** A `rebuild` across a cut, and an old disk's vote, are closed by [one rule](../no-old-disk-votes.md), which also says what remains. The scripts now hold.
