# V303: a fill takes an earlier job's bytes

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** A rank makes an empty file with a fixed name and the mode 0600, and a child writes it without emptying it. An earlier job has left a longer one on that machine. The rank read its tail too: 17 for 10, with code 0. Before the fill the job stopped.
- **Cause.** `may_fill` took any first write to an empty file for the whole, so that a child could run again over what its first run had left.
- **Test.** `tests/bugs/process/fill-takes-earlier-jobs-bytes.py`.
- **Fix.** That exception is gone, and the job stops. From reading, so does one whose `sort -o` runs again on the same machine before the launcher has heard of its first run.
