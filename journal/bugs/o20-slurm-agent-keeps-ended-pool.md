# O20: the Slurm template's agent never joined a new pool at an old address

- **Found by** independent testing of the operator's tools.
- **How it showed.** On a node that had served the ended pool, the agent stayed outside, and only its log warned.
- **Cause.** The fix of K4 knew a pool's folders by `HOLDFAST_POOL` alone.
- **Fix.** `holdfast status --json` has the number that a pool draws at its founding. The template notes it in each new folder, and passes over those of another pool.
- **Test.** `tests/bugs/operations/slurm-agent-keeps-ended-pool.py`.
- **Cost.** One `status` before each agent starts.
- **Not chosen.** An agent that empties its folder on meeting another pool would destroy the last copies after an `init` by mistake.
- **Second fix.** A folder that is made before its pool answers gets the number later (`early-slurm-agent-keeps-ended-pool.sh`).
- **Left.** An agent that starts while no pool answers takes any free folder, since that may have a rank's last copy.
  `slurm-agent-precedes-new-pool.sh` shows that, and is expected to fail.
