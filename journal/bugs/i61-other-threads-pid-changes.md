# I61: `getpid` changed for a thread that had asked first

- **Found by** the test of T7's fix.
- **How it showed.** After a restore, an `asyncio` loop on a second thread raised an exception, and the job stopped as not deterministic.
- **Cause.** Only the answer to the thread that uses MPI was kept. Python takes another id for a sign of `fork`, and then has no running loop.
- **Fix.** Among threads, the first answer to any of them is kept, and has a record that needs no place in their order.
- **Test.** `tests/bugs/process/event-loop-is-never-saved.py`.
- **Left,** from reading the code. The id still changes once if another rank has claimed the same.
