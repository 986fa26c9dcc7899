# Which etcd is shipped, and how entries are numbered (W7)

**The problem** was found by reading. `dist/` had Debian 12's etcd 3.4.23. Until 3.4.31 and 3.5.13, a slow watch could skip events after a
compaction and say nothing (etcd's issue 17529). A seat numbered entries by counting events, so it would have given the next entry the skipped one's index.

## Numbering

A site's own etcd may be of any age, so a newer one in `dist/` is not enough. The transaction that writes a batch now also touches `log/count`.
That key's version is the batch's number, and etcd stores it. A seat takes a batch from its watch only together with the next number, in the same revision;
otherwise it reads the whole log again. Its probe reads the number once a second too, so a skipped last event is noticed within two seconds.

| Also considered | Why not |
| --- | --- |
| The index in the key, by compare-and-swap | Five seats would compete for each index, and a hedged write could be doubled. |
| Gaps in etcd's revisions | Claims, trimming and a site's other users take revisions too. |
| The watch only as a signal to read | One more round trip for each decree. |

It costs one empty value in each transaction, and no round trip or sync.
`crates/coordinators/tests/ledger/skipped_events.rs` has a proxy that drops one event of a real etcd.

## Where the program comes from

| Source | Version | |
| --- | --- | --- |
| Debian 12 | 3.4.23 | Has the bug. The tests still use it as a site's etcd. |
| conda-forge | 3.4.16 | Older yet. |
| etcd's Go module, pinned in `etcd/` | 3.5.37 | **Chosen.** Static. 59 s on four busy cores the first time; after that Go's cache serves every checkout. |
| Debian 13 | 3.5.16 | **Chosen where there is no Go 1.26.** 3 s for its lists. It runs on Debian 12. |

Debian 12 has Go 1.19, and 3.5.16 already needs 1.22, so the first guess, to add Go to `packages.txt`, fails.
3.6 was passed over because etcd opens only the data of the minor version before it, and because both sources should give the same one.
A test restarts seats that 3.4.23 wrote under the shipped program.

3.5 logs JSON, so the term and the cause of an exit are now read from that. No flag had to change.
