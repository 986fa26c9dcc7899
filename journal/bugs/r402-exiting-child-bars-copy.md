# R402: a lost child that was exiting passed for another program

- **Found by** reading, in a search for what else could fail `tests/bugs/process/woken-child-appends-to-result.py` after [A201](a201-child-lives-beside-second-run.md). That test lets the lost child exit just as its second run begins.
- **How it showed.** The job stopped with code 1: no copy could take the file's place, "since another process may be writing it too".
  With a child whose 60,000 mappings make its exit slow, that was so in 9 of 9 runs before the fix, and in none of 9 after it.
- **Cause.** The launcher finds a file's writers in `/proc`, and then tells the job's own by their environment. A process that exits loses that before its descriptors, or is gone between the two looks.
- **Fix.** A writer that does not prove to be the job's counts only if it has still not begun to exit (`files/src/service/silent_writers/fence.rs`).
- **Cost.** None.
- **Test.** `a_writer_that_ends_after_it_was_found_bars_no_copy`, in that file.
