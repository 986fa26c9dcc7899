# M333: `exec` lost the output of children

**How it showed.** A rank executed another program after `MPI_Finalize`. All that its uncollected children wrote to its stdout and files was lost, with code 0. Under MPICH it arrives.

**Cause.** Only the exit passed on what the monitors had gathered.

**Fix.** Such an `exec` does as the exit, but without the 2 s, and closes only what it would close anyway (`intercept/src/files/children/exit.rs`). A name that is no executable file does not count.

**Test.** `tests/bugs/process/exec-loses-childs-output.py`.

**Cost.** The new program has a `cat` as a child for each pipe that is still open. Where the exit would wait for children ([M52](m52-child-awaits-its-rank.md)), so does the `exec`.

**Attacked** with a `tee` that the next program goes on to write to, whose output was lost ([M338](m338-stdout-led-into-child.md), fixed). So was all output after `fexecve`, which now counts too (`fexecve-loses-childs-output.py`).
With `fexecve` and a child that prints a second later, two ranks gave the output of MPICH.
