# H107: a rank was said to be restored on a machine that was already lost

**How it showed.** In the [promise check](../promise-check.md), aimed seed 18920: the events had `lost` 12 µs before a `restored` on the same machine. So the rank's next restore
looked like a survivor's. The output was right.

**Cause.** The verdict and the machine's own report reach the launcher by different ways.

**Fix.** A restore that the loss of its machine has overtaken is not told, like one that died before it ran (`News::lost`). The checker is unchanged.

**Test.** `a_restore_is_not_told_after_the_loss_of_its_machine` in `crates/protocol`. The race is too narrow for the seed to repeat it.

**Cost.** Such a restore is missing from the events and their counts.

**Attacked** by reading only: the dropped event leaves no `caught up` or rollback behind, and the next epoch's events do not wait for it.
