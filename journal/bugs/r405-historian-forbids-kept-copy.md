# R405: two tests forbade the copy that `restart` keeps after a kill

- **Found by** a run of the `system` tests, in which `a_job_that_prints_times_and_shares_files_needs_only_its_archive_and_a_copy_of_its_directory` failed once in 25.
- **Cause.** The test was wrong. It kills the launcher at any moment, which may fall between a change of a file and its stamp. `restart` then keeps and names a copy ([L120](l120-restart-and-names-not-seen-free.md)), and `finish_historian` forbids every name of Holdfast's.
- **Fix.** The two tests that kill a launcher delete the copies that the restart has named, as a user would. They allow one file, or the two names of the rename, for the one request that was under way. A second reader found a first version, which allowed any two, too weak. `finish_historian` is unchanged, so any other name still fails, as does any copy after an orderly end.
- **Tests.** That one, and `a_lost_pool_restarts_from_before_a_torn_upload_and_a_truncated_object_through_an_outage`.
