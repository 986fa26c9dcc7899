# O182: A temporary file that could not be made barred attach and restart

- **Found by** independent testing of the operator's tools.
- **How it showed.** A rank called `fopen("/tmp/absent/scratch", "w")`, which failed since the folder does not exist, and went on. From then on `attach` and `restart` refused with `the job's temporary file ... is gone`. They need `--force`, which a standby and `--auto-restart` do not have by default.
- **Cause.** `judge_in_turn` (`files/src/service/second_writers.rs`) notes the writer before the call, and nothing takes that back when the call fails. So `Claim::has_file` (`claims.rs`) is true.
- **Fix.** A rank's creation of a name whose folder is missing or cannot be written claims nothing. One that fails for a passing cause, such as a full disk, still does.
- **Test.** `tests/bugs/operations/failed-creation-bars-attach.py`.
