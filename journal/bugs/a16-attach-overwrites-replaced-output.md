# A16: `attach` wrote into a file that had taken an open output's name

- **Found by** independent testing of the operator's tools.
- **How it showed.** Another run's result was overwritten, with code 0.
- **Cause.** A file that was empty when its handle was recorded, as any new output is, was exempt from the check of identity. That was meant for a scratch file which the successor makes again.
- **Fix.** Only a file that the successor has just made is exempt.
- **Test.** `tests/bugs/operations/attach-overwrites-replaced-output.py`.
- **Cost.** `attach` names the file and refuses, as for any other that was replaced.
