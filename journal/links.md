# Links between agents

A real loss is silent, and after a cut TCP may sleep for as long as the cut lasted. The protocol above wants neither to
know of connections nor to wait for them, so a link is a byte stream that outlives its connections.

**Offsets, not frame numbers.** Acknowledgements count bytes and ride in segment headers that ignore frame boundaries. A
64 MB frame thus resumes in the middle, and is heard of while it travels. Only whole frames are freed, so a peer that has
forgotten the link can be restarted at a boundary.

**What counts as a stall.** "No acknowledgement for a second" is wrong: acknowledgements queue behind the peer's own data
in its socket. A connection is stalled when we wait and *nothing* arrives. Even then it is kept, and a dial is started
beside it; whichever hears from the peer first wins. A slow path or a paused peer delays both alike, so no estimate of
the round trip is needed. The oldest and the newest dial are kept, one for slow paths and one for healed ones.
If the peer's kernel has acknowledged our bytes, the dial waits 8 s instead of 1, since a busy peer only gets busier by it.
For a pong or a roll call's answer the wait begins 4 s later, so that [its acknowledgement can ride](quiet-packets.md) on the next question.
A connection that has carried nothing for 20 s is closed, and the link goes on over the next.

TLS broke this once. At 10 kB/s a 16 KiB record takes longer than a second, the receiver had nothing to acknowledge, and
the sender redialled for ever; the test of a crawling frame caught it. Part of a record now earns an empty acknowledgement.

**Security.** The fixed-size HMAC handshake comes first and TLS after it, so a stranger reaches no parser and gets nothing
to test guesses against. That costs one more round trip a connection, and shows node ids and offsets to an eavesdropper,
who can also test guesses against a recorded handshake: the secret must be long and random. rustls has no pre-shared keys,
so both ends derive Ed25519 keys from the secret and the two nonces, and present them as raw public keys.

Round trips with both ends on one core of a shared Xeon, medians of three runs of `crates/net/examples/measure.rs`:

| Frame | plain | TLS |
| --- | --- | --- |
| 8 B | 7.5 to 7.7 us | 8.8 to 9.0 us |
| 16 KiB | 9.3 to 9.5 us | 22 us |
| 1 MiB | 0.84 ms | 1.6 to 1.7 ms |

TLS adds about 0.4 ms for each MiB that crosses, both ends together. The kernel here has no TLS offload to compare with.
