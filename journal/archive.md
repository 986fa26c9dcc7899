# The archive

**The problem.** A generation is a place to go back to, but output has been published beyond it, and the outcomes behind
that output died with the rank's holders.

| Option | Cost |
| --- | --- |
| Publish nothing until it is archived | Always right, but a file read would wait for the next archive: minutes. |
| Stream every journal to the archive too | Always right, but output would wait for a shared file system at every roll call. |
| Make the outcomes afresh, and compare the output | No cost while running. Programs that print their clocks are refused. |

I chose the third. A run that repeats all that was published is a run that could have happened.

**The archived rank is checkpoint 0.** My first plan was a revival with the archive as one more disk. That needs the old
job's stamps, epochs and ledger, and so the old pool. Instead a restart is a new job, in which "the program's start" is
read from the archive. Holders, repairs and inquests already treat checkpoint 0 as something that anybody can restore, and
did not change. The protocol gained one flag, one way to start a rank (`Share::sow`), and a read-only view of a holder.

**Snapshots do not line up,** so a rank may have received what its sender's image has yet to send. The journals from the
snapshots to the commit are therefore archived, and cut by a revival's rule. They become the head of the new journal, so a
rank that is lost again replays them from its holders.

**Holders write, not owners.** An owner's image is overwritten by its next snapshot, while a holder's parcel stays
readable for as long as it is open. The archive may thus be slower than the checkpoints.

**Compared at the launcher, not by the replay check.** The senders' check would have needed no new code, but it keeps
checksums of stretches that need not begin at a snapshot, and the launcher would never learn that it is over.

**Order between ranks.** Comparing each rank's requests is not enough. In `tests/programs/queue.c` a wildcard decides who
appends next, every rank's own requests stay the same, and the restart ended with code 0 and 56 bytes of the file in an order that its
ranks never took. Holding replies back cannot enforce the old order, since an owner's writes wait for nothing, and the
order of arrival proves nothing for the same reason. So the transcript also notes what each request touched, and a restart
is refused if two ranks' touches do not commute (`launcher/src/crossings.rs`). That also refuses programs whose order is
fixed, which the launcher cannot tell apart; their users have `--same-order`.

**Not measured:** a real shared file system, or any job beyond 16 ranks.

**In the simulator** (`world/archive.rs`) one seed in eight has archives. Its job is cancelled or loses a copyset's disks, is restarted,
and is struck again. Holders, the rule for which drafts count (`archive/src/fit.rs`) and the restarted job's protocol are the real code.
The checker of promise 1 takes all that the job and its successors have published as one output. Of 20,000 seeds 1,188 restarted
and 974 then completed; none broke a promise. Dropping the archived outcomes, or the comparison, is caught. The launcher's comparison
is a model of `echoes.rs`, and files that ranks share are not simulated.
