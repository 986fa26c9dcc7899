# A7: `--archive` deleted the user's folders

- **Found by** independent testing of the operator's tools.
- **How it showed.** Four folders called `generation-N` were gone, with code 0.
- **Cause.** Any place without a mark was claimed, and pruning went by a folder's name.
- **Fix.** A new job refuses a place that has no mark and something named like a set. Pruning deletes only objects that are named as Holdfast names them, and then the folder if it is empty.
  It also stops if a store refuses to show an index, which it took for damage.
- **Test.** `tests/bugs/operations/archive-deletes-users-folders.py`. `removing_a_set_leaves_what_others_have_put_there`.
- **Cost.** One listing at launch.
