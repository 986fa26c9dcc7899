# A12: no `attach` worked once a child had removed an open file

- **Found by** independent testing of the operator's tools.
- **How it showed.** Even `attach --force` gave code 1.
- **Cause.** Open files without a name were kept after commands only. The launcher hears nothing of a child's removals.
- **Fix.** Once a job has had children, the launcher looks for such files every 100 ms, and for any job as it leaves.
- **Test.** `tests/bugs/operations/attach-fails-after-childs-removal.py`.
- **Cost.** A few calls for each open file and look, which is rarer where over 100 are open; and a copy of the removed file.
- **Later.** The fix of [V64](v64-removed-file-is-split.md) covers several writers (`attach-fails-after-removal-of-shared-file.sh`), and has the keeper hold what cannot be copied.
- **Left.** A launcher that is killed before its next look still loses the file. So does the loss of its computer, while another process has the file open or no lease can tell.
  A link that is made in advance would close both gaps, and [break `gzip`](a9-archive-breaks-gzip.md).
- **Narrowed.** The launcher also looks when a rank's children have ended, before the rank goes on (`attach-goes-on-after-childs-end.sh`).
  A kill amid the child is left (`attach-fails-just-after-childs-removal.py`, expected to fail).
