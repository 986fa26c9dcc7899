# O13: a blackout just after a drain left the pool waiting for the drained seats

- **Found by** independent testing of the operator's tools, and of the core.
- **How it showed.** `drain` gave 0 for two seats, and the other agents restarted within a second. They then awaited those two for good.
- **Cause.** A restarted agent takes the seats from its own copy of the cluster log, which was written up to a second late.
- **Fix.** A machine's leaving is written at once, and `drain` waits until each seat that answers has it on disk, for 10 s at most.
- **Test.** `tests/bugs/operations/blackout-awaits-drained-seats.py`.
- **Cost.** One more sync on every machine when one leaves.
- **Left.** An agent that drains on SIGTERM does not wait for the others' syncs.
