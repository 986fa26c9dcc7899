# R72: a job that came before its machines had no kind of processor

Found by reading [R12](r12-replay-unchecked-on-disk.md#processors)'s fix, which gave machines without slots no say. If a fleet had only its head so far, no kind was chosen,
and the job ran on all that came, even with MKL. Nor did anything hold its level or its BLAS threads down.

**Fix.** While no machine has slots, those without decide, as they used to (`cli/src/commands/run.rs`).

**Test.** `a_job_that_is_launched_before_its_machines_have_come_has_a_kind_of_processor`.

**Cost.** If all that come are of another kind than the head, they are passed over with that reason, and the job must be launched again.
