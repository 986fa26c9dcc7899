# Q13: a killed upload ended archiving on a store of the documented size

- **Found by** independent testing of the operator's tools.
- **How it showed.** The store had room for 3.3 sets. After a launcher was killed amid an upload, the torn set stayed, and every later one found the disk full.
- **Cause.** Other sets were deleted only after a success.
- **Fix.** A new launcher, and one whose set has failed, first deletes the sets that have no sound index or have been replaced. It does so again while an upload has trouble, since replicas go on with the old set until they hear of the new one.
- **Test.** `tests/bugs/operations/torn-set-keeps-its-room.py`.
- **Cost.** One listing, and a read of each index.
