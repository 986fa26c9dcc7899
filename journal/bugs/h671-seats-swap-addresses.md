# H671: seats that came back at each other's addresses were never replaced

**How it showed.** After a power cut to the pool, two coordinators' disks came back at each other's addresses, as DHCP may give them. The pool went on,
but seats stayed empty for good, and `drain` did not return.

**Cause.** Such a member votes, since it dials the others. But the plan looked for each member only at its own address, so it took these for dead, saw no majority of
the living, and changed nothing. If one of them led, it was taken for alive at its old address, and kept that from the machine that now had it.

**Fix.** A member is alive at whichever member's address it answers. It is kept only if that is its own, so the others are replaced one by one.

**Tests.** `voters_at_each_others_addresses_count_for_the_majority_and_are_replaced` and `a_leader_whose_address_another_machine_has_taken_hands_over`. On real processes,
in pools of three and five, the seats were refilled or the drain ended in every run with the fix, and in none without. That is no script, since two such members cannot reach each other, so whether they elect a leader is chance.

**Cost.** None. A cold start is still promised only once most seats are at their old addresses.

**Attacked** by reading only. Nothing was found.
