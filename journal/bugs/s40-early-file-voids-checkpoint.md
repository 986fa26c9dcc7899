# S40: a file that was opened before joining ties a checkpoint to its machine

**How it shows.** A Python opened a log in a folder that each machine has for itself, and then joined. After its machine was lost, every other was passed over:
"cannot open …/log". That breaks P7 and P56.

**Cause.** Such a descriptor is saved by its path alone.

**Fix.** A file in the job's directory or a temporary folder that the process has opened only for writing, or has truncated or made, becomes the job's as it joins (`intercept/src/files/outputs.rs`). Its name, and unless it is
appended to its contents, are recorded, since they may hold a time. So its later lines also reach the launcher, once.

**Cost.** A determinant of up to 256 KiB for each such file.

**Tests.** `early-log-voids-checkpoint.py` and `early-store-voids-checkpoint.py` in `tests/bugs/process`.

**Second fix.** A longer file, or one that was made by opening it for update, is copied to the launcher if that has none of its name. One that the launcher shares is [opened there](m132-early-store-updated-twice.md). Duplicate descriptors go along.
The tests are `large-early-file-is-copied.py` and `early-update-voids-checkpoint.sh`. It costs the copy, which leaves out zeros.

**Third fix.** A file that stays, and that the launcher lacks, is in each checkpoint with its time (`SourceKind::Local`). A machine that has nothing at its path makes it again, with its folders, so nothing is merged or overwritten.
The test is `kept-store-voids-checkpoint.sh`. It was also run with a renamed file, a thread's log and one that is only read, in a temporary folder of each machine's own, through two losses and a drain.
It costs the file's size in each image, a new kind of source there, a determinant, and a request for each such file.

**Open.** A file over 256 MiB, one that is locked and open only for writing, and one that is open for reading although the process has neither made nor emptied it (`tests/bugs/process/old-store-voids-checkpoint.sh`).
Ranks of one machine may share the last kind, and with a copy each they would miss each other's writes, with code 0.
Refusing the snapshot would leave such jobs without checkpoints also where all machines share the file.

**Attacked** with a log that is named by the process id and a replay from the start, which works.
So do new HDF5, zip and temporary files that are open across a restore. A later mapping did not: see [M131](m131-early-file-cannot-be-mapped.md).

**Attacked again** with a temporary file of 400 kB, and one that is renamed after joining, each with a kill. Both work, on machines that share the launcher's files.

**Attacked again** with a `TemporaryFile` and a `NamedTemporaryFile` from before joining that grow at each step, through the faults of [M345](m345-early-bytecode-is-hidden.md). They were right; the machines shared the launcher's files.
