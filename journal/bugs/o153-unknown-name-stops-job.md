# O153: a machine whose name the launcher could not resolve stopped the job

- **Symptom.** The job swung between `paused` and `resumed` for good. On Debian a head that listens on `0.0.0.0` and joins itself advertises its name.
- **Cause.** A relay is given a numeric address, and the launcher had none.
- **Fix.** When a lookup fails, links and transfers ask up to three relays, which answer from what they have found for their own peers. So no agent looks up a name
  on request. An answer on another machine's loopback network is dropped. Advertising a numeric address instead would guess wrong on a head with two networks.
- **Not covered.** etcd resolves names by itself, and commands that ask each machine for its figures get none from such a one.
- **Test.** `tests/bugs/operations/unknown-name-stops-job.py`
