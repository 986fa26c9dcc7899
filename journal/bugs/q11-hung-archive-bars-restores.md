# Q11: an archive's hung mount barred every restore, and `attach`

- **Found by** independent testing of the operator's tools.
- **How it showed.** While the archive's own mount hung, no lost rank was restored, and `attach` hung without a word.
- **Cause.** The archive's mark was hidden from the job, so every sandbox looked its path up. The probe for Landlock and the search for file systems to sync also looked at mounts that the job does not use.
- **Fix.** That rule only keeps the job from putting a link in the archive's place, so it is made only if the job may write on the way there. The probe has no rules, and the search keeps to writable folders.
- **Test.** `tests/bugs/operations/hung-archive-bars-restores.py`.
- **Cost.** A job can read the mark, which is a random number, of an archive that it can read anyway.
- **Left.** An archive beneath a folder that the job may write still has the rule, and so still hangs sandboxes. So may a sandbox without a mount namespace, which lists the folders beside hidden ones.
