# Format numbers, and upgrades (S830)

## The problem

Up to commit f0bf633c only images had a version. A greeting carried a checksum of three source folders, comments included.
By reading the code, any change to a stored type would have made an agent take its records for torn, set its copies aside, and
panic at the first entry from etcd. `restart` told an archive from another build that it was of no use.

## What was chosen

One number covers everything. What has none is format 1.

- **Each stored value begins with four bytes,** inside its file's frame and checksum. The magic is a varint with a needless
  zero, which no value of format 1 begins with. A header for each file would have changed five kinds of frame, and needed a
  checksum of its own. One marker for each folder would be one more file to lose. Raw bytes (images, spools, old contents and their parity)
  have no number of this kind: they are only used through records that have one.
- **A job keeps its release.** An image has the old library's heap and return addresses, and that library speaks the old
  agent's shared memory. So no type that only a live job stores needs a migration. `restart` checks the folder that the user
  names against the library's hash in the undo folder, and becomes that release's `restart`. Format 1 recorded no hash of
  `bin/holdfast`, so that file is trusted because the user has named it, owns it, and it is not in the archive.
- **A pool without live jobs begins a new era** from one machine's converted history, with a fresh etcd.

## What was rejected

- *Keeping etcd's log, and converting each entry as it is read.* Histories on disk are up to a second behind, each by another
  amount. One machine would fold an entry by the new rules that another had folded by the old, and their states would differ under one digest.
- *Keeping the old fold.* That is 22 files, for a list of ended jobs.
- *Having the operator run `init` again.* It is simpler, but a fleet that restarts its agents with a new build would stand still.

## Wrong guesses

- That a history says which jobs have ended. It is a snapshot and then up to thousands of entries, and a crash or a loss can end
  a job with no entry that says so. The last second is missing too. So the evidence for a live job is its files, which an agent deletes
  when it sees the end. A job with neither an end nor files makes the new era wait for all machines.
- That two machines with equally long histories convert them alike. Their snapshots are at different entries. The founder
  therefore goes one forgotten entry ahead, and everybody else takes its state whole.
- That every history has recent entries. `status`, `init` and `rebuild` took a converted one for no pool at all.

The frozen types were held against 57,344 entries and states from 1,500 simulated runs. Each was read exactly to its end.

## How a forgotten number is caught

The checksum of the source could not be forgotten, and a number can. A hundred simulated cluster logs are kept with a checksum of
the state after every entry. Each stored type is known by how much it reads of 200,000 random inputs, which depends on no
name in the source. Neither sees a field that keeps its type and changes its meaning.

## Format 3

Packets changed, and `Request` and the launcher's `Doubt` each gained a last variant. All that format 2 stored still decodes, and
its golden cluster logs fold to the same states. So `from_stored` reads both, and an idle pool keeps its era and its etcd.

That is why a folder is refused if its history has a running job, even one with no files there. Coordinators without files would otherwise
go on, and take the machines that refuse to start for lost. The price: agents that were stopped within a second of a job's end
may need the old release once more. An archive decodes too, but its images have the old library, so `restart` hands it over.

## Not done

An archive did not carry its release [until format 8](releases.md). Agents of two formats never meet, so there is no
rolling upgrade, and an old archive needs old agents or a local pool. The wait for the new era is tested on real processes, and
not in the simulator.

## Attacked

Six real agents of f0bf633c were killed right after a `cancel`, and this release was started on their folders, last name first. The pool kept both jobs on record, ran a new one with the right bytes,
and outlived a blackout. The cancelled job's archive was refused on that pool with advice, and `--release` finished it on a local one with the right bytes. Nothing was found.
No seat has a log of this format before the new era, so a `rebuild` amid an upgrade [needs every machine's answer or name](no-old-disk-votes.md#attacked).

## Format 4

Packets changed, and log entries and undo records gained last variants. The golden cluster logs of formats 2 and 3 fold to the same states, so their data folders are used as they are.
The launcher's diary and snapshot changed in place, since a job keeps its release.

## Format 8

The queue and third holders add fields to the fold's state, so earlier entries no longer fold to the same bytes, and the era cannot go on. Formats 2 to 7
now take format 1's way: a converted history and a new era. That removes the second way, and its price.

They need no frozen types. A field that is marked `since_8` has its default while an earlier value is decoded. Frozen shapes would have been
170 more lines; the marks cost the rule that nothing is removed from those types. Old cluster logs are kept, and must decode to their last byte.

This work was written to share format 7, which was then released without it. To find what differs, every type that derives `Deserialize` was compared with its
namesake in 73455493. Those that an upgrade reads have gained only marked fields and last variants. Packets, shared memory and the launcher's diary have changed in place,
since agents of two formats never meet and a job keeps its release.

## Real restarts under format 8

`upgrade-keeps-archives.py` gives `restart` a script in place of each old release, so no test runs an old job to its end. That was done by hand for formats 1 and 7, with builds of f0bf633c and 73455493.
Each archived `ocean` on a local pool, and was cancelled after a fifth of its steps. The build of 329c514c then asked for `--release`, and with that handed over. Both outputs equalled stock MPICH's. Formats 2 to 6 were not tried so.

## Format 9

Format 8 was released as commit 8c2eb46b. Packets, shared memory and the fold's rules change after it. That needed no new migration: since format 8,
every earlier history is converted and begins a new era, and `restart` hands every earlier archive to its release.

Format 8's archive is the first to carry its release. That copy made the golden archive 67 MB instead of 141 kB, so `keep.py` leaves it out.
`upgrade-keeps-archives.py` first sees it missed, and then packs a script in its place.

Two things were tried by hand with a build of 8c2eb46b, on loopback, when only the number had been raised:

- It archived 8,000 steps of `ocean` on two ranks, and was cancelled after a quarter. `restart` of format 9 unpacked the release and handed over, with no option. The output equalled stock MPICH's.
- Four of its agents were killed after a finished and a cancelled job. Agents of format 9 took their folders, last name first, listed both jobs, and ran a third with stock MPICH's output.
