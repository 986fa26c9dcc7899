# A replay that differs says where

**Problem.** "One of its messages differs" named no library, so the users of real codes could not find the switch that would have helped.

**Rule.** A rank that finds the difference itself, at a clock's reading or a choice, adds its backtrace. Messages are checked by the agent, later, and perhaps after the rank has exited.
So while it may be repeating, a rank tells the agent whenever its next message to a peer comes from another site than the last. A first run pays one load a send.

| Option | Verdict |
| --- | --- |
| Unwind at each send | Microseconds a message, in every replay. Not built |
| Keep only the return address | In Fortran and Python that is always in the bindings. Not built |
| Replay a second time, up to the message | Doubles the time to the verdict, and a race may not recur. Not built |
| **Unwind once for each return address and depth of stack** | Two callers of one wrapper with frames of the same size get the first one's backtrace. So do two like calls in one Fortran routine |

The likely cause is named if the rank has threads, or has handled a kind of signal whose moment is not recorded. Output and files get no backtrace: they are buffered, so the place of the write says little.

**Test.** `tests/bugs/process/difference-has-no-call-site.py`.
