# Y3: cloned machines evicted their originals

- **Found by** independent testing of the operator's tools.
- **How it showed.** A pool was doubled from snapshots of its machines, under the same host names. The clones evicted the originals, which then took themselves for the copies and set
  the only current checkpoints aside. The job waited for good. A clone with another name did the same to an original that stood still.
- **Cause.** A fresh namesake was taken for the same machine after a restart. And of two disks with one id, the one outside the pool got a new id, even if it was the newer.
- **Fix.** A namesake first asks at its twin's address, and displaces it only if it has never answered. A disk with the saved checkpoint of an unavailable rank is never renewed:
  it takes its id back, once for each twin (`machine/twins.rs`).
- **Cost.** A machine that restarts at another address before it has been given up joins up to 2 s later, if nothing answers at the old one.
- **Limits.** A clone still evicts an original that it cannot reach, or that its copy of the cluster log has at another address. That costs a recovery, and the second rule keeps the copies that a job then waits for.
  If both disks have such copies, one stays outside and says so.
- **Tests.** `tests/bugs/recovery/clone-evicts-its-original.py`, and the unit tests in `twins.rs`. The simulator's machines keep their addresses, so it has no namesakes.
