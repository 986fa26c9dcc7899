# X18: on a cloud, a job's code could ask the metadata service for the pool's secret

**How it showed.** By reading: the cloud-init template has the secret in its user data, and the AWS template in a store that the machine's
role may read.

**Cause.** The agent needed that service for notices, and runs as the same user and in the same control group as its ranks.

**Fix.** The agent no longer asks. A unit of its own, `holdfast-metadata.service`, closes the service to the agent's user with nftables, and runs
`holdfast await-notice` as root. The agent requires that unit. A rule by user also covers the launcher's commands on the head, which
`IPAddressDeny` would not. Kubernetes gets a network policy.

**Test.** `tests/bugs/security/secret-in-metadata.py` loads the unit's rule in a network namespace. The units themselves have passed only
`systemd-analyze verify`, and the network policy has met no cluster.

**Cost.** The machines need nftables. They cannot use their role for an archive in a bucket, so the launcher needs a key.

**Attacked** by reading the units and the rule. `make deploy-check` passes with the new templates.
