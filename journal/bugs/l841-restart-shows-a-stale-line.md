# L841: a restart began with a line that it then disowned

- **Found by** CI, where `a_job_that_prints_times_and_shares_files_…` failed now and then.
- **How it showed.** The restart printed `step 60`, and then went back to `step 9`.
- **Cause.** The launcher had been killed between spooling that line and showing it, and a restart shows what nobody has seen.
- **Fix.** No rank has had an acknowledgement of that frame, so the restart drops it if it will come again (`Spool::drop_unshown_end`). `restart` also gives the news of the old job's end 3 s to reach the agent that it asks.
- **Test.** `tests/bugs/process/restart-shows-no-stale-line.py`.
- **Rejected.** Dropping all that is unseen beyond the set: after a lost terminal that may be hours of output, with the job's last words.
- **Cost.** The spool is read once more, and a restart of a running job is refused 3 s later.
