# H102: one firewall's refusal counted twice, and a healthy machine was given up

**How it showed.** `a_machine_is_lost_while_every_other_has_dead_links_of_each_kind` failed once at 4ce3571. The machine whose firewall refused one other was given up. No logs were kept.

**Cause,** found by reading, and not seen in a trace. A machine that is refused asks a relay, and believes a second refusal at once. A relay whose own link is dead asks another,
which may be the machine that had asked. It then passed that machine's refusal back as its own.

**Fix.** A relay reports only a refusal that it has met itself (`Routes::connect`). Otherwise it closes the connection, and the dialer tries another.

**Test.** `a_relay_with_a_dead_link_passes_on_no_refusal_of_another` in `crates/net`. The test that failed is unchanged. It fails too seldom for its passing to confirm the cause.

**Cost.** If an agent has died and the first relay has a dead link to its machine, the death is noticed by a later relay or by silence.
