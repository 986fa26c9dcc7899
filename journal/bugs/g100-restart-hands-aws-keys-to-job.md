# G100: `restart` gave commands the keys of `~/.aws`

- **Found by** independent testing of the operator's tools.
- **How it showed.** After a restart from S3, `system("env")` showed `AWS_SECRET_ACCESS_KEY`.
- **Cause.** The agents got the store's settings in the job's environment, which commands get too.
- **Fix.** They have names of their own there, which are left out for the job's processes.
- **Test.** `tests/bugs/operations/restart-hands-aws-keys-to-job.py`.
- **Cost.** None.
