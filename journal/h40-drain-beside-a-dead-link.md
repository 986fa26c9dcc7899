# H40: a drain does not end while the leader cannot reach the seat that stays

**How it shows.** Two of three machines still drained 15 s after SIGTERM, beside one dead link that the job's own traffic went round. That breaks P14 and P15. It is
what [H4](h4-draining-voters.md) left.

**Cause.** etcd's connections are not relayed, and a draining leader hands over only to a seat that stays.

**Open.** No fix has been tried. It could hand over to another leaver that reaches that seat.

**Test.** `tests/bugs/histories/dead-link-holds-up-drain.sh` is expected to fail.
