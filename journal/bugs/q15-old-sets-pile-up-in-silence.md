# Q15: old sets that could not be deleted piled up in silence

- **Found by** independent testing of the operator's tools, and a review of the design.
- **How it showed.** A bucket refused deletions. Eight sets stayed, with no warning.
- **Cause.** The error was dropped, and it ended the deletion of the others.
- **Fix.** The user is told at the second failure in a row, since one may be an outage. Each set is tried by itself.
- **Test.** `tests/bugs/operations/old-sets-pile-up-in-silence.py`.
- **Cost.** None.
- **Left.** Undo logs that cannot be deleted are not named.
