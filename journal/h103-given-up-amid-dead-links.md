# H103: a healthy machine with three dead links is sometimes given up

**How it shows.** `a_machine_is_lost_while_every_other_has_dead_links_of_each_kind` failed twice. 25 more runs, which were made to catch its logs, passed.
The machine that was given up had a cut link, one that lost its packets, and a firewall that refused a third machine. The job ended with the right bytes. That breaks P14.

**Tried.** [H102](h102-refusal-counted-twice.md) could have caused it, and is fixed, but the second failure came with that fix.

**Open.** The cause is not known. The test removes its logs before this assertion, so neither run left any.
Still to be examined: a single refusal is believed while no peer answers directly (`Routes::can_ask_about`), and a seat that has met one judges without waiting for the others' `Reached` (`Detector::refused`).

**Test.** That one, which is unchanged and not marked as expected to fail.
