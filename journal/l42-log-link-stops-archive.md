# L42: the undo log's link to an open file stops the archive

**How it shows.** `files_return_to_the_start_of_each_log` found it, once it asked whether a refused checkpoint had really lost a name. After a failed rename onto an
open file and its removal, no set was archived.

**Cause.** The failed call leaves a link among the launcher's records. `UndoLog::before_removal` then counts two names, and so links the file where it should copy
it. That link passes for an unknown name.

**Open.** No fix has been tried. Count only the job's names there. Then take `had_two_names` out of that test.

**Test.** `tests/bugs/process/failed-rename-stops-archive.py` is expected to fail.
