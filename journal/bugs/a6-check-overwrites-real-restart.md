# A6: `check` overwrote the real restart file

- **Found by** independent testing of real codes.
- **How it showed:** the original had the trial's step 200 instead of 900000.
- **Cause:** a copied link with a whole path still led into the original.
- **Fix:** each link in the copy that leads into the original is turned to the same place in the copy.
- **Test:** `tests/bugs/operations/check-overwrites-real-restart.py`, which fails without the fix.
- **Cost and limits:** one more walk of the copy. A whole path that the program itself names, or a link to a folder above the original, still reaches it.
