# G2: a job that could not be confined ran all the same

- **Found by** reading the documents against promise P127.
- **How it showed.** Without mount namespaces and Landlock, a rank's child read `~/.ssh/key`. The notice came only with a first `system()`.
- **Cause.** `Sandbox::new` took whatever the kernel had, also nothing.
- **Fix.** It fails then, unless the job has `--allow-unconfined`. `run`, `attach` and `restart` check before they begin, and such a machine is passed over with the reason.
  The option is a grant, like `--allow-ipc`. So a launcher takes it only from its user, an agent with `--slots 0` never does, and no format changes.
- **Test.** `tests/bugs/security/unconfined-needs-consent.py`. The case of such a kernel in `tests/tests/system/confinement.rs` now passes the option.
- **Cost.** Users of such kernels must pass the option, or set `HOLDFAST_ALLOW_UNCONFINED=1`.
- **Left.** A kernel with one of the two means still runs jobs without it: [G21](g21-secret-without-namespaces.md).
