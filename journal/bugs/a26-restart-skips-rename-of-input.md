# A26: `restart` skipped the rename of an input

- **Found by** independent testing of the operator's tools.
- **How it showed.** Day 1 used the second input, and the first was destroyed.
- **Cause.** A first name in use was taken as proof that the rename had failed, unless it was younger than the job's last change. Likewise for a removed link.
- **Fix.** Inode numbers tell, and the later file [makes way](a4-restart-skips-rename-of-folder.md). As [after a removal](a5-restart-deletes-kept-input.md), that takes `--force` for a file that came while the job ran, since the job would miss a delivery.
- **Test.** `tests/bugs/operations/restart-skips-rename-of-input.py`.
- **Cost.** The later input must be delivered again.
