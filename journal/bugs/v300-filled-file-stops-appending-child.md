# V300: a filled file stops a child that appends to it

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** A rank names a file by `mkstemp`. One child runs `echo 4 >> F`, and the next `echo 6 >> F; cat F`. The job stopped. It was right before the fill, and with `>` in the first child.
- **Cause.** The launcher took the bytes that it had got from the machine for the rank's own, which the child would miss.
- **Test.** `tests/bugs/process/filled-file-stops-appending-child.py`.
- **Fix.** A filled file counts as written anew by the children, at the launcher and at the supervisor.
