# I220, I221: a lookup of a user ended all protection, and a restored rank's name was lost

- **Found by** recreating what users of other checkpointers have reported.
- **How they showed.** After one `getpwuid` through sssd, a rank was called saved, but no machine could restore it; or it was never saved (I220).
  Where each machine knows only its own name, a restored rank's `gethostid` changed to 0 (I221).
- **Cause.** libc's modules keep a socket and their machine's cache open. The rank kept its host name, but no lookup was recorded.
- **Fix.** [Another process makes each lookup](../name-services.md), and the answer is recorded.
- **Tests.** `user-lookup-loses-job.py`, `own-name-is-lost.py`, `host-id-is-not-the-names.py`, `slow-lookup-halts-rank.py` and those named `lookups-*`, in `tests/bugs/process`.
