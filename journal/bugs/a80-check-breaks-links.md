# A80 to A83: `check` failed beside some links

- **Found by** independent testing of the fix of [A52](a52-check-writes-through-link-to-scratch.md), which caused them. They were never released.
- **How they showed.** A link to a folder above the directory (A80) or to `TMPDIR` (A82) made `check` copy its own files. `..` (A81) and relative links (A83) led elsewhere from a copy.
- **Cause.** Any writable target was copied, in the link's place.
- **Fix.** Those two are not copied. Other copies lie under their whole paths in a folder of their own, among links to their originals' neighbours.
- **Test.** `tests/bugs/operations/check-breaks-links.py`.
- **Cost.** A link for each entry of the folders above a target. What a run writes through a link to one of those two places, or to a neighbour, is real and is not compared.
