# T162: a coordinator that was long gone kept the pool from resuming

- **Found by** independent testing of the core.
- **How it showed.** A seat was destroyed and replaced. Later three seats restarted with their disks, and none might vote.
- **Cause.** A restarted seat counts the dropped seats of its own disk's roster as [voters that may still run](../no-old-disk-votes.md). The agent read that roster before it had applied its stored
  entries, so it was that of the last snapshot, up to 2,048 entries earlier. It also lacked the seats that had come since. The simulator's disks hold only snapshots, and so could not show it.
- **Fix.** The roster is that at the end of the stored history (`agent/src/coordination.rs`), as in the simulator.
- **Test.** `tests/bugs/histories/long-gone-seat-bars-resumption.py`.
- **Cost.** The history is folded once more at an agent's start.
- **Left.** By reading, a seat that was destroyed just before the others went still counts, and may need `holdfast rebuild`.
