# Y5: a passing read error made `restart` give up a sound set for good

- **Found by** independent testing of the operator's tools, and a review of the design.
- **How it showed.** After an `EIO`, or S3's `400 RequestTimeout`, `restart` went back to the set before. The files cannot be brought forward again, so the newer one was void.
- **Cause.** Nearly any error counted as damage. Likewise an undo log, or a listing of the undo folder, that could not be read counted as missing, so that sets were deleted or a new launcher began no log.
- **Fix.** `Reading` tells sound, damaged and unknown apart, for the archive and for the undo folder. Only a wrong checksum or the answer that there is no such file is damage. `RequestTimeout` is an outage.
- **Test.** `tests/bugs/operations/unreadable-set-is-passed-over.py`, `a_request_that_the_store_has_timed_out_is_an_outage` in `crates/archive`, and `a_set_is_out_of_reach_only_if_a_log_is_found_damaged` in `crates/launcher`.
- **Cost.** A set that stays unreadable must be moved away by hand, as the message says. `--auto-restart` stops there too.
- **Left.** If the record of printed lines cannot be read, a restart prints them again.
