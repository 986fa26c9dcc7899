# M560: a clock that was read in a coroutine crashed its rank

**How it showed.** A program with a second thread switches to a stack of its own making, and reads a clock there. With no fault at all the rank died of `SIGSEGV`. MPICH runs it.

**Cause.** The attempt at [M79](m79-shared-timer.md) unwound the stack at a reading. Nobody has called a coroutine's first function, so any bytes may stand for its return address, and libgcc's unwinder reads the code there.

**Fix.** That attempt is undone, so no stack is unwound.

**Test.** `tests/bugs/process/clock-in-coroutine.py`.

**Cost.** M79 is open again.
