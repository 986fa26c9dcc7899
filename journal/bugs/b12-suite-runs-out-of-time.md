# B12: tests of MPICH's suite ran out of time

- **Found by** independent testing with other projects' suites: 18 tests took over 12 s, and might have hung.
- **Verdict.** None hangs. They are slow, and need no fix.
- **Method.** MPICH 5.0.2's suite, configured with our compilers, `--enable-strictmpi` and every language, without `spawn`. Each line of its `testlist` and `testlist.dtp` ran on a
  local pool at d2729961, on four busy cores, first with 20 s and then with 12 or 15 minutes. The last 33 file tests ran on a later build.

| Of 1,677 | |
| --- | --- |
| 1,635 | Pass. The forms of `writesh` and `iwritesh` take 11 minutes, since each small access waits for the launcher. |
| 2 | Two more of those forms were stopped at 12 minutes, when they had logged 66 of about 70 MB. |
| 7 | End badly, or never, on purpose: `errfatal`, `exitst1`, `exitst2`, `timeout` and three `*_abort`. |
| 5 | Fail as documented: four cancel eager sends, and `cmsplit_type`. |
| 5 | Expect to run out of communicators. |
| 6 | Are at fault: `redscatblk` reads what the standard leaves undefined, and `keyvalmis` and four `comm_*_nullarg` expect the world's handler for another object's. |
| 3 | Expect errors that the standard does not ask for: `unmatched`, `truncmsg2` and `sessioninit`. |
| 2 | Showed [B22](b22-error-without-object.md) and [B23](b23-mpif-cuts-addresses.md). |
| 3 | Do not compile: they need MPI-4.1's `MPI_T` or MPICH's QMPI. |
| 9 | Were not run, since they ask for over 8 GB. |
