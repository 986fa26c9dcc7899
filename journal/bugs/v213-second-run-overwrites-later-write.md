# V213: a child's second run overwrites another process's later write

- **Found by** seed 1800580705 of the [file oracle](../file-oracle.md). There rank 1's child writes a file, rank 1 passes the turn on by a message, and others write that file.
- **How it shows.** A child writes a file anew and lives on. Another process writes that file, and the child's rank is lost. The second run writes the file anew again, and the job ends with 0 and the older bytes.
- **Cause.** The guard lets a child write a file anew if its own rank has used no file since (`Guard::allows` in `intercept/src/files/children/guard.rs`). It takes any change since the first start for the first run's, and nothing records who has made it.
  By the same rule, the second run makes a file again that another process has removed. That is from reading.
- **Test.** `tests/bugs/process/second-run-overwrites-later-write.py` is expected to fail. Its rank only waits, so no rule about what the rank has done can pass it.

**Open.** These fixes were weighed by reading, and none was built.

| Rule | Why it is not enough |
| --- | --- |
| A message or a printed line ends the rank's last act. | It mends the seed alone, since others can learn of the write from the child, or from the file. It also stops each rank that exchanges messages beside a long child. |
| The second run may write anew only a file that has not changed, and make none. | It is right, and a few lines long. But then every loss amid a child that has begun its output stops the job, although the manual recommends just such children. |
| The launcher says whether a rank has written the file. | It does not see other programs. |
| The supervisor records the file's time when the first run closes it. | It hears of no `close`, and others may write before that. The record would also have to outlive the machine. |
| At the second run's end, the file must begin with the bytes that it had before. | By then the later write is gone, and others may have read the older bytes. |

**The likely way** is that of [lent files](../lent-files.md). The second run writes to a stand-in, the file keeps its bytes until the stand-in has repeated them all, and any difference stops the job.
That needs no knowledge of the writer. But it stops a child whose output has times in it, and it must serve a child that reads or renames what it has written.
