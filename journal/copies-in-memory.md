# Where a keeper has its copies

**The problem.** [Generations in memory](generations-in-memory.md) send every image to another machine's memory every few seconds, and with a rank a core each
second of that is taken from the job. [Fresh pages](touched-memory.md) cost 0.6 to 2.6 s a GB, and the transfer itself under 0.5 at each end.

**The rule** (`net/src/blob_store/kept.rs`, `agent/src/job/keeping.rs`). A kept parcel lies in slabs of 8 MiB of the agent's own huge pages. It is decrypted straight into them, and sent from there.
A slab goes back to the stock when its parcel has been released and its last transfer has ended. So a release never breaks a transfer off, and two generations take turns in the same memory.

- The parcel keeps its publisher's checksum, which a restore or a save checks. So there is one check from the snapshot to its last use.
- It is served before a published or stored parcel of its name, since it alone can neither be withdrawn nor wait for a disk.
- Slabs that two commits in a row have not needed are freed. But room for two generations of a machine's ranks stays, and an empty machine touches that much.
- Pulls into it have their own places in the queue, and never wait for idle time. Nor does any other transfer of such a job, since a keeper has room again only once its save is on a disk.
- A parcel that would leave under a 32nd of the machine's memory is refused.

`measure kept TLS` sends 256 MiB a generation over loopback. In one run on a busy host, both ends together took 1.01 to 1.29 ms of processor a MiB into slabs that had been used, and 1.62 to 1.78 into new memfds.
The first two generations, whose huge pages were fresh, took 3.5 and 3.0.

| Considered | Why not |
| --- | --- |
| A sealed memfd for each image, as for a restore | Nothing needs its descriptor. Writing it takes one more copy, and its pages are small unless they are collapsed one by one. |
| Two whole buffers for each rank | Images grow, owed logs have any length, and ranks change keepers. Slabs need no rule for which buffer fits. |
| Freeing beyond a bound that follows from the machine's slots | A holder may have no slots, or keep more ranks than it runs. |
| Deltas against the last image in memory | Not built. Hashing each page as it arrives costs 0.06 s a GB, also for the programs that change all of them. |
