# R11: a restored owner of a file might be asked too early

**The worry.** [The note on files](files.md) said that a restored rank had 100 ms to hear from the receiver of a stream that it first opened after its checkpoint.
Had it counted as caught up without that, another rank could have read its file too early. This was never seen to happen.

**What was found,** by reading. That note was out of date: the timer is gone. A receiver that has any of a stream counts as replaying in the roll call until the
sender confirms its `Resume` (`Streams::has_unconfirmed`), and a rank is caught up only after two calls in a row without that. A sounding is answered no sooner
(`Tenant::is_abreast`). No code was changed.

**No test shows it.** The simulator's ranks open all their streams in their first round, so the other streams' replay hides this case.
