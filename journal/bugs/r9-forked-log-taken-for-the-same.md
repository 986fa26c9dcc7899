# R9: a forked cluster log was taken for the same one

**How it showed.** In the simulator, a machine put another log's decrees on top of its own in 13 of 400 timings.

**Cause.** Two logs were told apart by three repeated decrees. None was repeated if the asker's view was the first that the other remembered,
and forks whose last three decrees were alike would have passed too.

**Fix.** `Lineage` has a digest of all decrees. It is a sum of checksums, so either side can take its later decrees off, and `Node::learn_from` compares
the two at the shorter length. A machine that is too far behind for that takes annals and joins again, and then its copies are judged by their
[provenance](s5-copies-of-another-history.md).

**Tests.** `tests/bugs/run.py R9`. The planted bug `NoOverlap` has become `NoDigest`.

**Cost.** Every node encodes each decree twice more. The formats of surveys, annals and batches of decrees changed.
