# H102: one firewall's refusal could count twice

**How it showed.** By reading, in the search for the cause of [H103](h103-given-up-amid-dead-links.md). It could have a healthy machine given up.

**Cause.** A machine that is refused asks a relay, and believes a second refusal at once. A relay whose own link is dead asks another,
which may be the machine that had asked. It then passed that machine's refusal back as its own.

**Fix.** A relay reports only a refusal that it has met itself (`Routes::connect`). Otherwise it closes the connection, and the dialer tries another.

**Test.** `a_relay_with_a_dead_link_passes_on_no_refusal_of_another` in `crates/net`.

**Cost.** If an agent has died and the first relay has a dead link to its machine, the death is noticed by a later relay or by silence.
