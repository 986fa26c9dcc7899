# H8: a holder kept three images of a rank

**How it showed.** Ranks were killed between seal and commit, and a disk that held two ranks had five files as large as an image.

**Causes.** The provisional checkpoint of a generation that was broken off stayed beside the usable one and the next offer. A new parcel was fetched before the records
let the old one go. And in the depot three things lagged on other threads: the removal of a file, the deletion of spares, and the draft of a pull that had been cancelled.

**Fix.** An offer ends the provisional checkpoint, and a parcel waits until the rank's obsolete ones are removed (`keep/fetching.rs`). A pull takes no room on the disk until
cancelled pulls have given up theirs and removed files are gone (`make_room` in `net/src/depot`).

**Tests.** `a_holder_keeps_two_images_of_each_rank_…`, `tests/bugs/run.py H8`, the depot's `a_parcel_takes_no_room_until_…`, and the simulator's bound, which was four images and is now two.

**Cost.** A checkpoint's transfer may wait for one write of the records, or a quarter of a second for a cancelled pull to notice.

**Since [S11](s11-last-checkpoint.md#the-restart)** a machine also has up to two images of each of its own ranks, so a disk of a triple may have six files and not four. The first two tests
now count by rank, and in all. A draft does not say whose it is, so it counts only in all. So `three-images.py` leaves no room for own copies and allows four files, as it did, and `three-images-with-own-copies.sh` allows six.

The script that first showed this bug allows four files whatever the logs' budget, so it now reports the own copy as a fifth. The disk's total stays within its bound ([S62](s62-own-copies-beyond-the-total.md)).
S11's fix is kept, since a lost job is worse.

Both cannot hold while ranks are saved in generations. One entry commits all three ranks of a triple, and no disk knows beforehand whether it will be entered. For any one disk to be enough just
before and just after it, each needs the old and the new image of all three: six files. Four would do only if ranks were saved one at a time, each with all the log that its receivers lack, which may be larger than the image.
A disk that goes from three old images to three new ones through four files has some of each on the way, and only that log makes those fit. So a fifth file is needed, whether it is called an image or a log.

Nor can own copies be left out just where that script looks. Its own pool and program were run (three machines, 48 MiB a rank), two machines destroyed and the third restarted, and the pool rebuilt.
With the script's budget the job finished from that one disk. With a budget that leaves no room for own copies, under which four files hold, it waited for good for the survivor's own rank.
To keep none on a file system that a holder shares would pass the script and fail `own-disk-is-last-copy.py`; to pack, compress or move them would only hide them from the count.
A site that needs the four files more than that copy gets them with a small `--log-disk`.

**What failed.** The change to the protocol alone left the test failing now and then. The cancelled drafts and the spares were found by reading.

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.

**A test that could miss.** With own copies the script had 20 s in which to catch a generation between its seals and its commit. It caught one in one run, and none in another, which failed for want of a verdict.
It now goes on until it has caught one and seen the ranks saved again. Its bounds and its workload are the same.
