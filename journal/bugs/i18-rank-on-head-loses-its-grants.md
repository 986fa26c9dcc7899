# I18: after a loss, ranks ran on the head, where their children could not write

- **Found by** independent testing of the core.
- **How it showed.** A pool had a head with `--slots 0`, and lost a worker. The job ended with code 0, and with 36 to 38 of its 48 outputs.
- **Cause.** Such an agent takes no grants, so the job's directory is read-only there. Placement gave it ranks all the same.
- **Fix.** A machine that would refuse any of a job's grants is unfit for that job, and is passed over like one with another processor. It still holds copies.
- **Test.** `tests/bugs/operations/rank-on-head-loses-its-grants.py`.
- **Cost.** A job that has only such machines pauses, or is refused if it has yet to start. The first rank that is sent there costs one more log entry.
- **Rejected.** Leaving such machines out of placement, which would fold the cluster logs of earlier formats differently.
- **Left.** A machine that has the job's directory mounted read-only is not passed over.
