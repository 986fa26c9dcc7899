# T200: seats of an older etcd once did not resume

- **Found by** CI, on a loaded host.
- **How it showed.** `seats_that_the_systems_older_etcd_wrote_go_on_under_the_one_that_is_shipped` committed nothing for 60 s after its power cut. It did not show in 246 more runs.
- **Cause.** The test had a race, which has nothing to do with etcd's version. A seat that is told to resume first looks for a majority. If it finds one, it leaves its disk alone and waits
  for a roster that names it, which agents give and the test never did. With the third seat half a second late, the test failed in just that way. CI kept no log, so that this was its failure is inferred.
- **Fix.** The test resumes three of five seats, so none can be spared and each must start from the older one's folder. It also checks the members. A second reader found it as strict. A test of the cluster log that fails now prints each seat's troubles and the end of its etcd's log.
