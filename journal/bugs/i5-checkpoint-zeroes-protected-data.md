# I5: a checkpoint zeroed a plug-in's protected data

- **Found by** independent testing of replay and process images.
- **How it showed.** A table that was `PROT_NONE` between uses read as zeros after a checkpoint, with code 0.
- **Cause.** `detach.rs` took each mapping without rights for a gap between segments.
- **Fix.** Such a mapping keeps its bytes, as any other does.
- **Test.** `tests/bugs/process/checkpoint-zeroes-protected-data.py`.
- **Cost.** A real gap that the staged copy does not cover adds the file's bytes behind it to each image.
