# O186: After an upgrade, a machine that had been drained amid a job did not start

- **Found by** independent testing of the operator's tools.
- **How it showed.** Under format 6 a machine was drained, and the job later finished. After the documented steps its agent exited: the folder `has job 1`, and it should be given another `--data-dir`. The steps do not mention that.
- **Cause.** `migration::inspect` (`agent/src/migration/mod.rs`) judges by the folder's own history, which ends at the drain, and the old release leaves the job's files there (J14).
- **Test.** None is in the suite, since it needs a build of format 6.
- **Open.**
