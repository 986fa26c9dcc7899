# H40: a drain does not end while the leader cannot reach the seat that stays

**How it shows.** Two of three machines still drained 15 s after SIGTERM, beside one dead link that the job's own traffic went round. That breaks P14 and P15. It is
what [H4](h4-draining-voters.md) left.

**Cause.** etcd's connections are not relayed, and a draining leader hands over only to a seat that stays.

**Fix.** A leader that has to go, and has reached no seat that stays for 3 s, hands over to the next voter that it does reach (`Situation::next_leaver`). They take turns, so one that reaches that seat comes to lead.

**Tests.** `tests/bugs/histories/dead-link-holds-up-drain.sh`, and `leavers_take_turns_to_lead_…`.

**Cost.** While no voter reaches such a seat, the lead changes every 3 s.

**Attacked** by reading. The rule applies only while no seat that stays is alive to the leader, and changes no membership. Nothing was found.
