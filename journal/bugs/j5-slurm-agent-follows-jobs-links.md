# J5: the Slurm template follows a job's link

- **Found by** an independent review of the guards.
- **How it shows.** A job makes a folder in `/tmp` that the Slurm template later takes for an agent's. The template makes a file wherever a link in it leads.
- **Cause,** by reading. `deploy/slurm/agent.sbatch` claims folders under a name that sandboxes do not cover.
- **Test.** `tests/bugs/guards/slurm-agent-follows-jobs-links.py` is expected to fail.

**Open.**
