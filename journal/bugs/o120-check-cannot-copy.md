# O120: `check` gave the code for "not safe" when it could not copy the directory

- **Found by** independent testing of the operator's tools.
- **How it showed.** Code 1 for a directory of over 8 GiB.
- **Cause.** That is the code of any error.
- **Fix.** It says that it cannot tell, with code 3.
- **Test.** `tests/bugs/operations/check-cannot-copy.py`.
- **Cost.** None.
