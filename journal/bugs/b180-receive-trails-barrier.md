# B180: the message of a receive that nobody waits for may trail a barrier

Open.

- **Found by** the tests of [Z6](z6-forgotten-receive.md).
- **How it showed.** A ring never waits for its receives, which the standard forbids, and reads each halo after a barrier. In 1 of 12 runs of 500 steps a halo was stale.
- **Cause.** The message and the barrier take different ways, as they do under MPICH on a network. A loss of the sender can hold the message up for longer than the second that Z6 allows.
- **Tried.** A collective waits for the message if the program has overwritten the request. It cannot wait without a limit, or for every receive: a correct program may send only after the barrier.
  An exact answer needs each sender's count of messages, which only the sender has, and it may be computing by then.
- **Test.** `tests/bugs/mpi/receive-trails-barrier.py`, expected to fail.
