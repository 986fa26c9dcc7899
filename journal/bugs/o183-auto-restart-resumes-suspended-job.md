# O183: --auto-restart ran a suspended job

- **Found by** independent testing of the operator's tools.
- **How it showed.** A job was suspended, and a rank's machine and both holders were away for longer than `--wait-for-copies`. The job was ended, its files were taken back, and the new job ran to its end with no `resume`.
- **Cause.** `GivingUp::verdict` (`protocol/src/launcher/giving_up.rs`) ignores the suspension, and the restart does not carry it over.
- **Fix.** The wait for copies does not count while the job is suspended.
  A `--wait-for-copies` that the user gives still ends the job when it is over, with or without an archive, as promised. So the test waits out the default minute.
- **Test.** `tests/bugs/operations/auto-restart-resumes-suspended-job.py`.
