# T2: after a blackout, one coordinator at a new address kept the pool paused

- **Found by** independent testing of saved work and membership.
- **How it showed.** All five machines returned, one with another address. The others said "the coordinators await m4" for good.
- **Cause.** A restarted seat votes only once every seat has answered, and it asked at the addresses that the cluster log has.
- **Fix.** A machine whose disk the pool has at another address asks each agent that it finds without a majority to ask it back.
  The rules on who may vote are unchanged.
- **Test.** `tests/bugs/operations/blackout-moves-a-seat.py`. The simulator's machines keep their addresses.
- **Cost.** Two more requests a second between such a machine and each seat, until there is a majority.
- **Left.** Two seats at new addresses hear each other only if one's `--join` leads to the other. Until then only the others may vote.
