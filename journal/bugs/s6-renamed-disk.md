# S6: a disk under another host name deleted the last copy

**How it showed.** A holder's volume was put in a replacement machine. Its agent had another name, and deleted all checkpoints.

**Cause.** A new name gave the folder a new disk id, so that clones of one image would not displace each other. The pool had never seen that
disk, so its jobs were ended.

**Fix.** A folder that has records keeps its id under any name. Its agent does not join while a live machine of another name and address has that
id (`Machine::has_twin`). A dead one is given up in seconds. If it lives on for 15 s and three times the patience, the folder is a clone and gets a new id.
The copies on a disk that the pool has never seen are [set aside](s5-copies-of-another-history.md).

**Tests.** `tests/bugs/run.py S6`, and `a_folder_with_copies_is_the_same_disk_under_any_name`.

The first version waited for the joining machine's own news of a majority, which it never gets, so a clone never joined (`cloned-disk-joins.py`).

**Cost.** The clone of a folder with copies joins about 20 s later.
