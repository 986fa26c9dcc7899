# Q12: failing sets filled the job's disk with undo logs

- **Found by** independent testing of the operator's tools.
- **How it showed.** An S3 server listed objects 5 s late, so every set failed at once. Each began another undo log, with another copy of a file that the solver rewrites. The job paused for room, and stayed so after the server had recovered.
- **Cause.** An object that was not listed counted as missing. Only a new set deletes logs, and a paused job takes none.
- **Fix.** An object that can be read but is not listed yet is an outage, so the set waits.
- **Test.** `a_set_waits_for_an_object_that_is_listed_late_but_not_for_one_that_is_missing` in `crates/archive`.
- **Cost.** One more read for each try.
- **Left.** Sets that fail for another reason still add a log each. To end that, a failed set's log would have to be merged into the one before, without the blocks that both have.
