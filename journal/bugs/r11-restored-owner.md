# R11: a restored owner of a file was asked too early

**The worry.** [The note on files](../files.md) said that a restored rank had 100 ms to hear from the receiver of a stream that it first opened after its checkpoint.
That timer is gone. A receiver counts as replaying in the roll call until the sender confirms its `Resume` (`Streams::has_unconfirmed`), a rank is caught up only after two calls
in a row without any replay, and a sounding is answered no sooner (`Tenant::is_abreast`). So reading found nothing, but a test did.

**How it showed.** Rank 0 wrote 12 MiB and told rank 1, which told rank 2. The first two were lost before the launcher had the bytes, and rank 1's machine was drained during the replay.
Rank 2 found the file empty, and the code was 0.

**Cause.** A rank that had moved always counted as caught up, though one that leaves a draining machine need not be. Only rank 1's replay showed that rank 0 was behind,
so the roll call found none left, and rank 0 said that it had written all.

**Fix.** The handover says whether the rank is behind, and it stays so until the roll call finds otherwise.

**Test.** `tests/bugs/replay/owner-asked-early.py`. Without the drain it held before too.

**Cost.** One more field in the handover.

**Attacked** by reading only. Nothing was found.
