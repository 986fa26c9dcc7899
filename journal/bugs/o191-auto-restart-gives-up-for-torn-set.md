# O191: --auto-restart ends a job for a set that lacks a rank

- **Found by** independent testing of the fix for O180, which leaves it.
- **How it shows.** A job's only set loses a rank's object and keeps its index. A rank's machine and both holders are then away for over a minute. The launcher ends the job, which deletes its checkpoints, and the restart fails with "run the job from its start". The machines return with sound copies, to no use.
- **Cause.** `Publisher::answer_if_restartable` (`launcher/src/publisher.rs`) reads only a set's `origin`, while `restart` checks every byte.
- **Fix.** The launcher also checks that the store lists every object with its size. Bytes that have changed within an object are still found only by the restart, since reading a whole set each second would cost too much.
- **Test.** `tests/bugs/operations/auto-restart-gives-up-for-torn-set.py`.
