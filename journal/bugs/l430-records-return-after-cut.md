# L430: a power cut just after a job's end brought its records back

**How it showed.** The job had ended with 0. After a cut, its directory had its `.holdfast-*` folders again, and they stayed.

**Cause.** Their removal was not synced.

**Fix.** The launcher syncs the job's directory after it has removed either.

**Test.** `tests/bugs/power/restart-after-orphaned-command.py` cuts the power after each of its jobs.

**Cost.** One sync for each folder.
