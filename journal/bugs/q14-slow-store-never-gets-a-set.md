# Q14: a slow store never gets a set

- **Found by** independent testing of the operator's tools.
- **How it shows.** At a steady 400 kB/s, a server took 158 MiB for a set of 61 MiB, in vain.
- **Cause,** by reading. Four parts of 16 MiB share the link, and the read timeout of 120 s includes sending (`archive/src/bucket.rs`).
- **Test.** None is in the suite, since showing it takes five minutes.

**Open.**
