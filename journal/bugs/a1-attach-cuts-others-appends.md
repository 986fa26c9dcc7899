# A1: `attach` cut off what others had appended

- **Found by** independent testing of the operator's tools, and of files.
- **How it showed.** Another job's 100 synced lines were gone from a common log, with code 0.
- **Cause.** A successor cut a file back to its size before the uncommitted appends, whoever had written the rest.
- **Fix.** Nothing is cut. A launcher records where each run of a rank's appends begins, and its length. The successor is fed those appends again, and looks for their bytes from there on.
  It writes those that it finds over themselves, which mends a power cut's zeros, completes a torn last one, and appends the rest (`files/src/service/appends.rs`).
  A commit now comes before any other change to such a file. Appends beside a child or a command need no case of their own any more, and no `--force`.
- **Tests.** `tests/bugs/operations/attach-cuts-others-appends.py`, and `appends_in_doubt_are_made_once_and_no_other_byte_goes`.
- **Cost.** One more sync where a rank overwrites or truncates a file that it has just appended to. The diary's encoding has changed; no job outlives its release.
- **Not chosen.** A record for each append costs a sync each. Cutting after a check of the bytes still races with the other writer.
- **Left.** If another program appends after a torn write, `attach` names the file and needs `--force`. If the launcher is lost between the record and the write, and another program then appends
  the very bytes that were to come, those pass for the job's. After a kill that window is [nearly closed](a2-attach-repeats-removal.md); after a power cut it is one sync long.

**Why no record closes that after a power cut.** The write and a record of it cannot be made in one step. In one history the launcher appends, the bytes reach the disk, and the power fails. In another the power fails just before the write,
and another program appends the same bytes. The successor finds the same records and the same file, which does not say who wrote it. It must append in the second history and must not in the first.
Only a refusal is right in both, and every job that shares nothing would then need `--force` whenever a launcher is lost amid an append.

**That argument does not hold for names.** A launcher could make a draft, record it, and rename it into place. The draft's absence would then prove that the name was made. That is not done yet: each new file would take
its own syncs, others would see the drafts, and NFS cannot rename without replacing. `attach-makes-removed-name-again.py` is expected to fail.

**An independent check, by reading.** The proof for appends holds, given that others may never see a placeholder in the file. It shows that no successor can always go on rightly, not that the loss must be silent.
The refusal's cost is overstated: it is needed only where the bytes are found and nothing proves whose they are. Withdrawing the claim for names is right, so that part is an open bug.
The draft is a proof only if it is durable before its record, and nobody else removes it, as `rm -r` of its folder would.
