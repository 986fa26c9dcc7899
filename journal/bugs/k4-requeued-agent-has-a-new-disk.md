# K4: under the Slurm template no disk ever came back

- **Found by** a review of the design, by reading.
- **How it would show.** One preemption takes a rank and both holders. The job waits for good, though the agents return to nodes that have its copies.
- **Cause.** The script made a new data folder at each start.
- **Fix.** It takes a folder of the same user and pool that no other agent has locked, its own job's first.
- **Test.** `tests/bugs/operations/requeued-agent-has-its-disk.sh`, which runs the script without Slurm.
- **Cost.** The template needs `flock`.
- **Left.** Slurm chooses the node, and a site may empty `TMPDIR` after each job.
