# L5: a scratch file made every archived set useless

**How it showed.** A job on a named pool wrote to an open file that it had removed. `archived` events went on, and `restart` found "no whole generation".

**Cause.** The launcher links such a file among its records. The undo log counted that link as a name which it did not know, and gave up after each set.

**Fix.** One function says where the job has an open file, and leaves the launcher's own name out (`files/src/service/nameless.rs`). That also mends
two siblings: writes were logged under the name among the records, and an open file of which *another* name had been removed came back as a nameless copy.
A file that the job has linked and then removed is followed to the new name. A set whose log has been given up is never called `archived`.
An I/O error in the log makes the launcher leave, and gives up nothing; and no change is made before a log that is given up is durably gone.

**Tests.** `tests/bugs/power/scratch-file-voids-archive.py`. The property test in `files/tests/undo_log.rs` now also runs with a launcher's records.

**Cost.** While a file is open for writing whose only names are unknown, no set is taken, and the launcher says so. Such a set gave wrong files before.
