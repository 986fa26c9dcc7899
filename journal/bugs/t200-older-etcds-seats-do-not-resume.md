# T200: seats of an older etcd once did not resume

- **Found by** CI, on a loaded host.
- **How it showed.** `seats_that_the_systems_older_etcd_wrote_go_on_under_the_one_that_is_shipped` committed nothing for 60 s after its power cut.
- **Open.** The cause is unknown, and the test keeps no log of etcd's. It did not show in 246 more runs.
