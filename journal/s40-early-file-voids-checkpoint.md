# S40: a file that was opened before joining ties a checkpoint to its machine

**How it shows.** A Python opened a log in a folder that each machine has for itself, and then joined. After its machine was lost, every other was passed over:
"cannot open …/log". That breaks P7 and P56.

**Cause.** Such a descriptor is saved by its path alone.

**Open.** No fix has been tried. The snapshot could be refused, as with other state outside the process, or the restorer could make the file.

**Test.** `tests/bugs/process/early-log-voids-checkpoint.py` is expected to fail.
