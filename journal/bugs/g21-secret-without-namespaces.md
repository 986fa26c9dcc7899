# G21: with Landlock alone, a job can read its local pool's secret

- **Found by** reading the documents, and reproduced while fixing [G2](g2-unconfined-with-a-notice.md).
- **How it shows.** Where no mount namespace can be made, a rank's child reads the token in `$TMPDIR`. With that it could submit a job with any grant.
  The launcher's notice comes only with a first command.
- **Cause.** Landlock cannot except anything from a writable folder.
- **Open.** To refuse such jobs would stop every local run in most containers. To move only the token would leave the agents' data folders writable, and
  the only place known to be closed, the folder of jobs, may have no room for checkpoints. Neither was built.
- **Test.** `tests/bugs/security/secret-without-namespaces.py` is expected to fail.
