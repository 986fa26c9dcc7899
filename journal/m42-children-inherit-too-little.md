# M42: commands and children lack their rank's environment and open files

**How it shows.** A command printed an empty variable, and a child counted 0 bytes of 5, with code 0. A program that called `execv` on itself before `MPI_Init` ended
with "the descriptors that Holdfast gave this rank were closed".

**Cause.** A command has the launcher's environment. A child inherits the placeholder of a job's file. A program that is linked against MPI has joined before `main`.

**Open.** No fix has been tried. The request could carry what has changed in the environment, and a child could get a copy of a file that is open for reading.

**Test.** `tests/bugs/process/children-inherit-too-little.py` is expected to fail.
