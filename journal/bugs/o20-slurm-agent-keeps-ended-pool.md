# O20: the Slurm template's agent never joined a new pool at an old address

- **Found by** independent testing of the operator's tools.
- **How it showed.** On a node that had served the ended pool, the agent stayed outside, and only its log warned.
- **Cause.** The fix of K4 knew a pool's folders by `HOLDFAST_POOL` alone.
- **Fix.** `holdfast status --json` has the number that a pool draws at its founding. The template notes it in each new folder, and passes over those of another pool.
- **Test.** `tests/bugs/operations/slurm-agent-keeps-ended-pool.py`.
- **Cost.** One `status` before each agent starts.
- **Not chosen.** An agent that empties its folder on meeting another pool would destroy the last copies after an `init` by mistake.
- **Left.** If the pool did not answer when a folder was made, or does not now, the folder is used again, since it may have a rank's last copy.
