# A180: `find .`, `du .` and `tar c .` failed in the job's directory

- **Found by** independent testing of the operator's tools.
- **How it showed.** For a user other than root they gave "Permission denied" for `.holdfast-*`, and codes 1, 1 and 2.
- **Cause.** The empty folder that covers the launcher's records could not be listed.
- **Fix.** It can, as it always could by root. Other covers stay closed, so that a user's hidden folder does not pass for empty.
- **Test.** `tests/bugs/operations/hidden-records-fail-commands.py`.
