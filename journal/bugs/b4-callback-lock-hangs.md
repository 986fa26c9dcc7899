# B4: a callback that took a mutex hung the job

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** An attribute's delete function waited for a logger's mutex, under which another thread called `MPI_Comm_rank`.
- **Cause.** The library called the program while it held its own lock.
- **Fix.** `holdfast_rank::call_back` gives up the lock and the turn, as a wait does, around attribute functions, error handlers, generalised requests' functions and reductions.
  An attribute is marked while its delete function runs, so that two threads that replace it delete it once.
  Keeping the turn and giving up only the lock was not built: another thread's records could then fall within a turn.
- **Test.** `tests/bugs/mpi/callback-lock.py`.
- **Cost.** Under `MPI_THREAD_MULTIPLE`, one more turn for each callback. Callbacks of different threads may now run at the same time.
