# V12: a rank read its append back at the wrong place

- **Found by** independent testing of the clients.
- **How it showed.** Ranks appended a claim and read the file to see who was first. All were: 160 tasks were done for 40.
- **Cause.** The cache took an append at the size that it knew, and stayed fresh.
- **Fix.** After an append, the next read asks the launcher. After any write, so does the next read of each file that has another writer.
- **Test.** `tests/bugs/process/both-writers-find-themselves-first.py`.
- **Cost.** Those waits.
