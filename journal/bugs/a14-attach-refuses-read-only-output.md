# A14: a standby failed on an output of mode 0444

- **Found by** independent testing of the operator's tools.
- **How it showed.** The standby left with code 1, and the job waited for a person.
- **Cause.** A descriptor keeps its access whatever the mode, and the successor opens by name.
- **Fix.** If that is refused and the job may change the file, its owner gets the permission for the moment of the `open`.
- **Test.** `tests/bugs/operations/attach-refuses-read-only-output.py`.
- **Cost.** A successor that is killed in that moment leaves the file writable to its owner.
