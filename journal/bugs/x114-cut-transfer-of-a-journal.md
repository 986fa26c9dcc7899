# X114: a journal whose transfer was cut could pass for a whole one

**How it showed.** In a unit test only. Without the first frames of a [long journal](h9-long-logs-stop-the-agent.md), its packet arrived with the rest in its place. Without the last ones, the next packet's journal was replaced by the first.

**Cause.** Frames are lost or repeated when one end of a link forgets the other, and nothing tied those of a journal to their packet.

**Fix.** The packet's last frame says how many bytes went ahead. It is dropped if another number came, and other packets take none of them.

**Test.** `a_transfer_that_is_cut_…` in `wire/src/transport.rs`.

**Cost.** Eight bytes for such a packet. The wire format changed.

**Attacked** by reading what each end keeps when it forgets the other. What comes of a cut transfer is always shorter or longer than what was sent, never as long.
But the frames of a long packet were not counted: [X221](x221-cut-transfer-of-a-packet.md).
