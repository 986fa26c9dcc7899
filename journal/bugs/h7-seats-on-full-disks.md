# H7: coordinators stayed on full disks

**How it showed.** Three seats' disks filled, 15 s apart. Their etcd died, and the pool of eight lost its majority although five machines had room.

**Cause.** Only a loss, a drain or a zone ever moved a seat.

**Fix.** A machine proposes `Resign` when its disk is full, or when its seat has not served for 10 s although it hears of a majority (90 s if it never had a vote).
That covers a frozen etcd too. The seat goes to a free machine that has room and has not resigned; such machines also come first when a seat is vacant.

**Test.** `tests/bugs/run.py H7`.

**Cost.** A new decree. If most seats' disks fill within the same second or two, there is no majority left to move them.
