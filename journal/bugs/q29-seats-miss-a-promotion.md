# Q29: seats that missed a promotion's commit never resumed

- **Found by** a hunt for stalled pools, after `seats-restart-beside-a-learner.py` had failed at random. That it failed for this reason is a guess.
- **How it showed.** A seat drained. Just after its successor's promotion, three of the six restarted, with disks that had the promotion but not its commit. All machines were back, and there was no majority.
- **Cause.** The three logs counted a quorum of three, and the survivors' one of four. `Resumption::turn` chose all three, since the longest log needed three votes, and then refused each, since they could have elected one of themselves.
- **Fix.** If none of the chosen seats that stand still could start, fewer are chosen: one less than the smallest of their quorums.
- **Why no fork follows.** Each seat still starts only if the shorter logs that may run are fewer than its own quorum. The rule applies only where none would have started, and running seats come first among the chosen.
- **Limits.** If only one seat has the commit, two more cannot give it four votes. The pool then says so, and needs `holdfast rebuild`.
- **Tests.** `seats_that_have_missed_a_promotion_start_but_too_few_to_elect_one_of_themselves`, and beside it a test of 3,125 mixes of logs and quorums.

A second reader found the rule sound while the seats' answers stay the same. A seat checks only its own quorum, so one with a larger quorum that starts later could help to elect a shorter log. To lose entries that way also takes an old disk and emptied ones.
