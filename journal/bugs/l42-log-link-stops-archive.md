# L42: the undo log's link to an open file stops the archive

**How it shows.** `files_return_to_the_start_of_each_log` found it, once it asked whether a refused checkpoint had really lost a name. After a failed rename onto an
open file and its removal, no set was archived.

**Cause.** The failed call leaves a link among the launcher's records. `UndoLog::before_removal` then counts two names, and so links the file where it should copy
it. That link passes for an unknown name.

**Fix.** When a file that is open for writing has no names left but the launcher's, the logs keep it, and the ranks go on with a copy (`OpenFiles::part_from_logs`). That also covers a file that had two names and loses both.

**Tests.** `tests/bugs/process/failed-rename-stops-archive.py`, and `files_return_to_the_start_of_each_log`, which no longer excuses the case.

**Cost.** One more copy of such a file.

**Attacked** by reading, for a rank that still writes directly to the file that is left to the logs. None can, since a job with an undo log gets no grants.
