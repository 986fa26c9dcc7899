# I144: the maker of a removed segment cannot recover

- **Found by** independent testing of the fix of I4. No release had this.
- **How it shows.** A kill before the maker's next checkpoint stops the job.
- **Cause.** Its replay gets another segment than the one that a living rank has had.
- **Fix.** A rank demands a checkpoint when it has unmapped the last memory that it has shared, or removes a name after that (`crates/intercept/src/mapped_segments.rs`). So no later replay meets the segment.
- **Test.** `tests/bugs/process/maker-of-table-cannot-recover.py`.
- **Cost.** That checkpoint, also just before the program's end. Such waits stop at 5% of the run.
- **Rejected, untried.** Letting the replay go on if the others have only read, and have unmapped. Where a name is used again and again, the replay would store old data in the segment that they read now.
- **Left.** A kill before that checkpoint, as in [I143](i143-reader-of-table-cannot-recover.md). A maker that unmaps before its reader maps, and leaves the removal to that, demands none.
