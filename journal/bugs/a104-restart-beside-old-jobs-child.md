# A104, A106: the old job's child wrote into a restarted job's file

- **Found by** independent testing of the operator's tools.
- **How it showed.** A series had numbers twice, with code 0. The child was on another pool (A104), or on a paused machine that woke after an automatic restart (A106).
- **Cause.** The rollback cut the file in place, and the child kept its descriptor.
- **Fix.** The undo log notes which old files children may write, and when they have ended (`files/src/service/undo/fences.rs`). If they have not, and no lease shows that the file has no writer,
  the rollback first puts a copy in its place. The old file is kept and named. One with several names, or another user's, needs `--force`.
- **Test.** `tests/bugs/operations/restart-beside-old-jobs-child.py`.
- **Cost.** A sync for each old file that a rank's children open or inherit for writing, and that copy. Another program that has the file open goes on writing to the one that is kept.
- **On a file server.** There a lease does not show the writers on NFS 3 clients. So the log also notes the children's boot id, and a lease counts only if that is the restart's own.
  After a reboot that costs a needless copy. The end of a rank's children no longer clears those that it had on an earlier machine.
  A unit test in `fences.rs` holds both. NFS itself was not tried: the kernel that the tests run on has none.
