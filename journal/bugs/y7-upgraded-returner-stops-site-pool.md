# Y7: one upgraded machine stopped a pool on a site's etcd

- **Found by** independent testing of the operator's tools, with format 6 beside an earlier one.
- **How it showed.** A machine that had been off returned with a newer release. No peer answered it, so it stood in at the store and appended an entry. All other agents aborted on that, and the job was stranded.
- **Cause.** An upgrade between compatible formats went on in the same era, and so under the same keys.
- **Fix.** Every upgrade begins a new era, which has keys of its own, and an agent never opens an earlier format's cluster log (`agent/src/migration`).
  A returner with format 8 now waits for the other coordinators' upgrade, and the job of a pool of commit da218ec9 ended with 0.
- **Tests.** `tests/bugs/process/upgrade-keeps-data-folders.py` covers the new era. No test has agents of two releases in one pool, since that needs an earlier build.
