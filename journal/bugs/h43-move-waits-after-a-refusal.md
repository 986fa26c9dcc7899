# H43: a rank that one machine had turned away waited before it tried the next

**How it showed.** `a_live_rank_is_never_moved_to_an_unfit_machine` failed on a fast host: the job ended after 7 s, with two ranks still on the machine that was being drained.
Under a cloud's notice they would have been lost with it, and replayed.

**Cause.** After a failed handover a rank waited for 2 s before any other, also where the pool had since chosen another machine. Three unfit spares cost 6 s.

**Fix.** The wait holds only for the machine that has failed (`tenant/moving.rs`). The test that showed it is unchanged.

**Test.** `races::a_rank_that_an_unfit_machine_turns_away_goes_to_the_next_before_its_notice_is_over` fails without the fix.

**Cost.** None. The pool still offers the rank to each unfit machine once. In the test that showed it, the drain now takes 0.85 s.

**Attacked** by reading. Two failing machines make no tight loop: only a decree changes a rank's home, and an unfit machine stays passed over for 5 s at first, and twice as long after each refusal.
