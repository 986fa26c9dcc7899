# I101: a replay loaded a rebuilt plug-in twice

- **Found by** independent testing of clients and connectors.
- **How it showed.** A rank called `dlopen` at each use. After the file was rebuilt and the rank killed, the plug-in's count was 2 for 3, with code 0.
- **Cause.** A replay gave the loader a copy of the old file under another name, although it had that library already.
- **Fix.** A library that is loaded keeps the name that the loader has it by, under any spelling of its path.
- **Test.** `tests/bugs/process/replay-loads-plug-in-twice.py`.
- **Cost.** A hash of the file at each `dlopen`.
