# A24: after `attach` or `restart`, commands lost the job's environment

- **Found by** independent testing of the operator's tools.
- **How it showed.** After an `attach` from a shell without the launch's variables, `system("rm -rf out/$SCRATCH")` deleted all results, with code 0.
- **Cause.** A rank sends only the variables that it has changed. The rest came from the present launcher's process.
- **Fix.** They come from the job's description, which a later launcher fetches before its first command. The command waits until a machine can give it.
  A launcher that has `AWS_*` variables keeps its own, since credentials expire.
- **Test.** `tests/bugs/process/commands-lose-jobs-environment.py`.
- **Cost.** A command no longer gets a later shell's `SSH_AUTH_SOCK` or `DISPLAY`.
- **Still open.** `restart` drops the launch's `AWS_*` variables even if it has none of its own.
