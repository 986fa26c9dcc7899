# O190: lasting agents on one computer lose their majority of the seats

- **Found by** independent testing of the fix for Y1, which causes it.
- **How it shows.** Three agents with `--lasting` run on one login node, and two spot computers have two agents each. Only two of the five seats are lasting. A burst takes the spot computers, and the pool has no majority and admits no newcomer. Before that fix it kept three seats and went on.
- **Cause.** `Members::zones` (`protocol/src/cluster/members.rs`) takes a computer for a zone. `move_to_other_zone`, `next_for_a_seat` and `move_to_lasting` then deny that zone a third seat, even in favour of a spot machine.
- **Fix.** A lasting agent's computer counts as no zone.
- **Test.** `tests/bugs/recovery/lasting-agents-lose-majority.py`.
