# H851: the cuts of `chaos` could use up a host's threads

- **Found by** `the_cuts_of_chaos_strike_…`, which failed twice on a busy host.
- **How it showed.** After the first cut, healthy machines were lost, and the job said for a minute that it "fails to save checkpoints". Six runs side by side, two of them of 36260a08, all hung. The load rose to 9,000, and no process could start a thread.
- **Cause,** by reading. While a line is damaged, each connection's relay read all of `/proc/net/tcp` to learn its caller. That is slow on a host with many sockets. Callers then gave up and dialled again, and each new connection added a reader.
- **Fix.** The relay asks the kernel for that one socket (`cli/src/local/socket_inode.rs`).
- **Tests.** The one that failed, and a unit test of the lookup. None provokes the storm, which would harm the other tests.
- **Cost.** Cuts need a kernel with `inet_diag`, as `ss` does.
- **Left.** A relay keeps two threads for each call over a cut line until that is mended. One outage came to 4,400.
