# I15: a restore joined a pipe's packets

- **Found by** independent testing of the core.
- **How it showed.** One read gave all that waited in a pipe with `O_DIRECT`.
- **Cause.** `save_pipe` kept only the bytes, and the restorer dropped the flag.
- **Fix.** Each packet is a run of the image, and the flag comes back. Older images read as before.
- **Test.** `tests/bugs/process/restore-joins-packets.py`.
- **Left.** Plain bytes that wait beside packets come back as packets. A single packet whose writer has closed comes back as plain bytes.
