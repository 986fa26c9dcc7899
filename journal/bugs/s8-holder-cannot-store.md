# S8: a holder that could not store stayed a holder

**How it showed.** A live holder's `parcels` folder was deleted. Its ranks were never saved again, and nothing said so.

**Cause.** A failure of the holder's own disk was taken for an unreachable sender, unless the disk was full.

**Fix.** Any local failure to store counts as a full disk: the holder is replaced, and tried again later. The agent's log has the real error.
An agent whose `parcels` folder has gone exits, as it does when all of its folder has, since the copies that it is counted on for are gone too.
A save that keeps failing for any other reason is [reported](h6-stalls-say-running.md).

**Tests.** `recovery/holder-cannot-store.py`, `recovery/holder-refuses-writes.py`.

**Cost.** `status` and the launcher call such a disk full.

**Attacked** by reading only, which found nothing.
