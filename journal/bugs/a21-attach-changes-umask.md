# A21: `attach` changed the job's umask

- **Found by** independent testing of the operator's tools.
- **How it showed.** Files that should be private were readable after `attach`.
- **Cause.** Files are made under the launcher's umask, and each launcher had its own.
- **Fix.** The records and each archived set have the first launcher's, and its successors adopt it.
- **Test.** `tests/bugs/operations/attach-changes-umask.py`.
- **Cost.** None.
