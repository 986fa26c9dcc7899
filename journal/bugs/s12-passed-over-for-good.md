# S12: a machine that once failed to start a rank was passed over for good

**How it showed.** Agents lacked descriptors or disk for a moment, or a library that ranks load late was changed and put back. The job stayed paused.

**Cause.** A machine offered itself again only if its check of the program's files had failed and then passed. Other refusals were final.

**Fix** (`share/fitness.rs`). After any refusal it offers itself again, unless that check still fails. It waits 5 s, and twice as long each
time: up to 20 s while a rank has nowhere to go, and otherwise up to 10 minutes.

**Tests.** `operations/passed-over-for-good.py`, also with `disks`; `recovery/file-put-back.py`; the simulator's `pauses`.

**Cost.** While the cause lasts, each try fetches a checkpoint, and the job says `running` for that moment.

**Attacked** by reading only, which found nothing.
