"""As threads.c, where the threads also contend for the interpreter's lock, and hold it while they read the clock."""

import os
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
me, ranks = world.rank, world.size
values = [0] * 3


def work(thread):
    MPI.Wtime()  # A thread's clocks are recorded from its first MPI call on.
    value = 1000 * me + thread
    for step in range(6):
        time.sleep((7 * me + 3 * step) % 11 / 1000)
        got, _ = world.sendrecv((value, time.time()), (me + 2) % ranks, thread, None, (me - 2) % ranks, thread)
        value = (7 * value + got) % 1000003
    values[thread] = value


assert MPI.Query_thread() == MPI.THREAD_MULTIPLE
go_on = True
while go_on:
    threads = [threading.Thread(target=work, args=(thread,)) for thread in (1, 2)]
    for thread in threads:
        thread.start()
    work(0)
    for thread in threads:
        thread.join()
    total = world.reduce(sum(values))
    if me == 0:
        print(total, flush=True)
    go_on = world.bcast(me == 0 and not os.path.exists("enough"))
