# H100: a machine had three images of one of its own ranks

**How it showed.** As five of a million seeds at 93699db: 257950, 603906, 843031, 853820 and 877344. The bound is two ([H8](h8-three-images.md)).

**Cause.** The machine was given up while its own copy had the images of the saved checkpoint and of the next, and neither checkpoint whole.
It then took a [last checkpoint](s11-last-checkpoint.md) of the rank beside those.

**Fix.** The last checkpoint takes the next one's place (`Keep::keep_one_own_checkpoint`). That is of no use any more: the loss has changed the layout, so its generation cannot be committed,
and its snapshot has been dropped. If it has meanwhile become usable, the older one goes instead. As on a holder, the new parcels wait until the records have let the old ones go.
The machine now waits for that too; before, it would have rejoined without a last checkpoint whose parcels had to wait.

**Test.** `tests/bugs/recovery/third-image-on-a-lost-machine.sh`.

**Cost.** Such a machine rejoins later by one write of its records.

**Attacked** with 300 timings of those five seeds' faults. 3 fail without the fix, and none with it. With later timings, two of the script's five seeds still fail without it.
