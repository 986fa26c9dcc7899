# S300: logs keep their memory from ranks that grow later

- **Found by** independent testing of [logs in memory](../log-on-disk.md#memory-as-far-as-it-is-cheap), which caused it.
- **How it shows.** Two ranks share a core of a machine with `--memory 2G`. They exchange messages while they have 30 MiB each, and then grow to 430.
  The logs keep 385 to 401 MiB, where format 8 keeps 104. With the ranks and their snapshots that is more than the machine has. Ranks that are large from the start leave the logs 109 MiB.
  The memory was counted on a host with no such limit, so no kill was seen.
- **Cause.** The limit falls as the ranks grow, and the logs then spill. But the arena gives pages back to the kernel only beyond the whole budget (`give_back_blocks`), so free blocks stay in memory.
- **Reach.** Up to three quarters of the budget, or 19% of the machine, less the 96 MiB a core that logs took before. Format 8 took as much only when the disk fell behind. A smaller `--log-budget` avoids it.
- **A fix** would release free blocks when the limit falls. That is still late for a rank that grows at once.
- **Test.** `tests/bugs/limits/logs-keep-memory-from-grown-ranks.py`.

Open.
