# X1: any user of the computer could take over a local pool, or an agent without a secret

**How it showed.** Another user read the token of a plain `holdfast run`, submitted a job with `--allow-read`, and got the
owner's `~/.ssh/key`. An agent on 127.0.0.1 without a secret served anybody, its own confined jobs included.

**Cause.** `tempfile` makes folders with 0777 less the umask, and the token was written with the default mode. The loopback
network was taken to be private.

**Fix.** The local pool's folder and the three of `check` are made with 0700, and the token with 0600. An agent always needs
a secret.

**Tests.** `tests/bugs/security/local-pool-open.py`, `no-secret-pool.py`, and `without_a_secret_an_agent_listens_nowhere`.

**Cost.** An agent that was started on the loopback network without `--token-file` now refuses to start.

**Attacked** by reading the modes of the local pool's folder and token. Nothing was found.
