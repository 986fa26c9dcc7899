# K6: six seeds seemed to break the fence

- **Found by** a run of 496,500 fresh seeds: 1306141184 and 1306207786; 1302036598 with `--stores`; 1303020842 and 1303030165 with `--ordered`;
  and 1304003386 with `--direct --ordered`.
- **How it showed.** The checker said that a machine had taken a checkpoint from a replaced process.
- **Cause.** A machine that a rank has left asks whether it must keep its own copy. The answer was sent as `Sealed` with number 0, and
  repeated the asker's epoch, which may be old. No checkpoint was taken, and the asker ignores an answer for an old epoch once it knows the new one.
- **Fix.** That answer is now `Reply::Released`. The checker is unchanged.
- **Test.** `found::the_answer_to_a_late_query_about_an_own_copy_does_not_pass_for_a_seal`.
- **Cost.** None.
