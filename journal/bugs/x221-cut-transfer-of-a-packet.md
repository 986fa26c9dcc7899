# X221: the start of a long packet could take the next packet for its end

**How it showed.** In a unit test only. Of a packet of 41 short journals, 8 MiB in all, only the first frame came. The next packet's bytes were then decoded as its rest, and that packet was lost.

**Cause.** The fix of [X114](x114-cut-transfer-of-a-journal.md) counted the frames of long journals, but not those into which a packet is cut.

**Fix.** It counts both, and a packet of one frame takes nothing that came before it.

**Test.** `the_start_of_a_long_packet_…` in `wire/src/transport.rs`.

**Cost.** Eight bytes for a packet of over 8 MiB. The wire format of those changed.

**Attacked** by reading. Two packets could be mixed only if the end of one and the start of the next were both lost while the receiver kept its part, but it drops that when it forgets a peer.
