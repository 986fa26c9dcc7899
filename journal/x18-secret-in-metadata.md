# X18: on a cloud, a job's code can ask the metadata service for the pool's secret

**Open,** and found by reading. The cloud-init template has the secret in its user data, and the AWS template in a store that
the machine's role may read. Ranks use the network as their machine does.

**What was considered.** The agent needs that service for notices, and runs as the same user and in the same control group as
its ranks, so neither a firewall rule by owner nor systemd's `IPAddressDeny` tells them apart. Landlock filters by port only,
and port 80 is not ours to close. A network namespace for each rank would cut off its direct connections.

**Test.** None: it takes a real cloud.
