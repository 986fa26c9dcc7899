# L10: the launcher's own records had no checksums

**How it showed.** By reading: a flipped bit in the diary, the spool, a stored reply or the count of what was shown would have been believed.

**Fix.** The diary and the spool are frames with checksums (`launcher/src/frames.rs`). A bad last frame is a torn write, and any other is damage, which stops
`attach` and `logs` with the file's name. If a damaged last frame had been acknowledged, the ranks tell the launcher that it is behind, and it leaves. A stored reply is
checked against its hash before any of it is sent, and the count has a checksum. In each case the job stays in the pool.

**Tests.** `a_flipped_bit_is_damage_unless_it_is_in_the_last_frame_and_is_never_read`, `a_stored_reply_with_a_flipped_bit_is_not_sent`, and
`a_write_to_a_pipe_that_was_never_recorded_is_known_to_be_in_doubt`.

**Cost.** The formats changed, and a large reply is read twice. The records have no second copy, so a job whose diary is damaged goes on only from an archive.
