# X15: without the user's own record, forged records chose less confinement, and where keys went

**How it showed.** On a computer whose folder of jobs did not know the job, a made-up undo folder had `restart` leave out the job's
`--hide`. Made-up records had `attach` use the user's `AWS_*` keys for another bucket, and send them to the machines.

**Cause.** There is only the job's directory to go by, and a command can make records up wherever it may write ([X5](x5-forged-records.md)).

**Fix.** The user vouches for the directory, by running the command there. The real records are then in it too, since no job can remove
them, and each has a list of what is hidden from its job. All lists in the directory count (`cli/src/hidden_paths.rs`). `attach` archives
only to a place that `--archive` names again, or to a folder that has the archive's mark already. Otherwise it warns, and keeps only the undo log.

**Not chosen.** A signature needs a key that both computers have and no machine has. A mark that a sandbox cannot make does not work on
network file systems. Hiding the home folder by default would end jobs whose inputs are there.

**Tests.** `tests/bugs/security/restart-elsewhere-forgets-hide.py` and `attach-names-a-bucket.py`.

**Cost.** With another home folder, the commands are refused outside the job's directory, and a job inherits the `--hide` of others that
were launched there. Records have one more file. A user who takes over a job that they never launched, or that has ended, is not protected.

**Attacked** by reading, and by the scripts of X5. Nothing was found.
