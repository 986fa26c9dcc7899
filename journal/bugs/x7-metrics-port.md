# X7: a stranger could end any agent through `--metrics`

**How it showed.** An endless header grew the agent without limit, and about a thousand idle connections aborted it.

**Cause.** `tiny_http` bounds nothing, and unwraps when descriptors run out.

**Fix.** One thread polls at most 32 connections, each with 8 KiB and 5 s for its request. One more closes the oldest, so
idle connections do not keep a scrape out.

**Test.** `tests/bugs/security/metrics-port-kills-agent.py`.

**Cost.** Each scrape needs a new connection.

**Attacked** by reading, for slow readers, long requests and a lack of descriptors. Nothing was found.
