# V5: an update by another rank's child was lost

- **Found by** independent testing of a scientist's everyday use.
- **How it showed.** A rank kept its state file open, and another rank's child rewrote it at the same size. The rank read its own old bytes: 4 for 30.
- **Cause.** The launcher compared a file's times only if no rank had written it since the last view.
- **Fix.** A cache outlasts a view only if the file's time of last change is the one of the last view, and was then old enough that any later change must get another (`files/src/service/open_files/views.rs`). That covers background commands and programs outside the job too.
- **Test.** `tests/bugs/process/update-by-other-ranks-child-is-lost.py`.
- **Cost.** A rank that reads its own writes after a message fetches them again. For mapped files the rule holds only once the job has had a child, since each doubt copies the whole mapping.
- **Not taken.** Calling every file changed once the job has had a child would fetch inputs again after each message.
