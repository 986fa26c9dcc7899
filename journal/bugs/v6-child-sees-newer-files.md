# V6: a child that ran again saw newer files

- **Found by** a review of the design.
- **How it showed.** A child ran `test -e`, `test -s`, a glob or `cat`. Its rank then made, filled or removed the file, and was killed. The second run printed `new` for `old`, with code 0.
- **Cause.** The guard judged only opens of files that still existed, and by their times.
- **Fix.** The supervisor hashes what each look at a job's name finds: inode, mode, size, time of modification, a link's text and a folder's names (`files/src/service/sights.rs`). The rank records those before it next sends, prints or asks the launcher (`intercept/src/files/children/sights.rs`). The guard stops a second run whose first look at a name differs from any on record. It also stops one that asks for the status of a file that was written between the two starts.
- **Test.** `tests/bugs/process/child-sees-newer-files.py`. Eight older scripts had a child tell a replay by `test -e holding`, which is this bug. They now look in `__pycache__`, which is not compared.
- **Cost.** While a child lives, each message, print and file request makes one call to the supervisor. More losses amid a child stop the job: those of a child that has waited for a file, or that looks at its output before it writes that, as `cp` and Fortran do.
- **Tried in vain.** Comparing every listing stopped any Python child whose script's folder had gained a file, since `import` lists that. That listing is now told by the three `stat`s before it, and left out. The modules that it leads to are compared. At first that missed `PYTHONPATH` and `python -W ignore`, as independent testing of the fix found (V30). A folder that the script itself adds to `sys.path` is still compared, and may stop the job.
- **Left.** Nothing is recorded while the rank only waits. A child that has itself removed a name, made a folder or added to one that it lists then finds that in its second run, unnoticed. A record before each of a child's changes would close this. A static child's first looks are not heard, so its second are judged by times.
