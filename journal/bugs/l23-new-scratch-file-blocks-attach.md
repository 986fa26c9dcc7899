# L23: a scratch file that still had its name made `attach` impossible

**How it showed.** `scratch_files_without_a_name_outlive_the_computer_on_whose_disk_they_were_made` failed whenever a computer was lost between a rank's `mkstemp` and its `unlink`: "has a file open, but cannot open /mnt/scratch-…".

**Cause.** The next launcher makes such a file again if it has never changed. But the check for changes from outside the job, new with [M4](m4-stale-file-views.md), counted the first look at any file as one.

**Fix.** Only a time of modification that differs from one seen before is a change.

**Test.** That one, and `a_file_that_has_never_had_a_byte_is_made_again_if_it_was_lost_with_its_launcher`. **Cost.** The diary's format changed.
