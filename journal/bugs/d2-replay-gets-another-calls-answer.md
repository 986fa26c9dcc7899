# D2: a replayed file call got another call's answer

- **Found by** stopping and restarting a job that writes Zarr, whose threads make their file calls in an order that timing decides.
- **How it showed.** The library panicked: "Done does not answer a request for a view". With an answer of the right kind, a replay was given another file's bytes, and acted on them until its agent had compared the requests.
- **Cause.** A replay reads the stored replies in order, whatever it asks. Its requests are compared by checksum, but later.
- **Fix.** Each reply carries a digest of its request, and a mismatch is a differing replay (`files/src/client/mod.rs`). The job still cannot be restarted, and says why.
- **Test.** `tests/bugs/process/replay-gets-another-calls-answer.py`.
- **Cost.** About nine bytes for each reply, and one pass over each request that has one.
- **Not taken.** A digest of the whole stream would also cover writes, which have no answer. `restart --unchecked` exists to let those differ.
