# H103: one relay's refusal had a healthy machine given up

**How it showed.** `a_machine_is_lost_while_every_other_has_dead_links_of_each_kind` failed in about one run of fifteen: it also lost the machine that had a cut link,
one that lost its packets, and a firewall. The job ended with the right bytes. That breaks P14. The same faults on idle pools, with every accusation logged, showed it once in 56.

**Cause.** A refusal is believed once every address of the peer has refused a direct dial, and a relay has been refused too. A relayed connection that breaks is dialled again through
its relay before the direct way is due. No address had then been tried, and "every address" was true of none. So when the firewall struck at the relay, its one refusal counted as proof.
The machine that believed it had a seat, and [judged at once](h104-refusal-outweighs-reached.md).

**Fix.** At least one direct dial must have been refused (`Dialer::abandon`).

**Test.** `one_relays_refusal_is_not_believed_before_a_direct_one` in `crates/net`, which fails without the fix. The test that first showed it is unchanged.

**Cost.** If an agent dies while the link to it is relayed, that is noticed by silence, or at the next direct dial.

**Tried.** [H102](h102-refusal-counted-twice.md) was a bug too, but not the cause. 25 runs of the whole test, to catch its logs, all passed.
