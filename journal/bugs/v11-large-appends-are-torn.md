# V11: large appends were torn

- **Found by** independent testing of the clients.
- **How it showed.** Ranks appended records of over 1 MiB to one file, each by one `write`. Over half were mixed with others.
- **Cause.** Each piece of 1 MiB was an append of its own.
- **Fix.** An append is one request, up to the 2 GiB that Linux writes at once.
- **Test.** `tests/bugs/process/large-appends-are-torn.py`.
- **Cost.** The launcher holds the whole append in memory.
- **Not taken.** Reserving the room first would show readers zeros.
