# B1: `use mpi_f08` moved the wrong elements of an array section

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** A halo exchange of `u(3,:,:)` left 24 of 64 cells wrong, with code 0. `MPI_Allreduce` of a row summed a column.
- **Cause.** MPICH's bindings, which we ship, describe a section by a derived datatype. That type is wrong for a section with two strides,
  and no type can serve a reduction, whose two buffers share one, or a call with a block for each rank.
- **Fix.** `scripts/f08-buffer-calls.py` writes every call with a buffer from `mpi.h`. They are our `libmpichfort.so.12`, and MPICH's library lies behind it
  under another soname, so programs from Debian's MPICH get them too. A section reaches the library as a tagged pointer to its extents and strides.
  `Buffer` then walks the datatype as over a contiguous copy, and `Section` turns each offset into an address.
- **Test.** `tests/bugs/mpi/f08-sections.py`: 41 kinds of call on seeded random sections of four dimensions, against copies that plain assignment makes.
  The arguments' kinds were compared once with the modules of MPICH 4.0.2 (238 calls) and 5.0.1 (266).
- **Cost.** One branch for each column that any call packs. A reduction copies each piece of a section that it combines. Neither was timed.
  A tool that wraps the C calls cannot read such a buffer.

| Option | Verdict |
| --- | --- |
| Interpose MPICH's `cdesc_create_datatype` | It is not exported, and reductions do not call it for their send buffer. |
| Link MPICH's static bindings with ours, into one library | Tried. Debian's archive is not position-independent. |
| Copy in and out, in the bindings | Not built. Every way to start or complete a request or an epoch would need a hook, and copying back would undo a second receive into the same section. |

**Left.** gfortran 12 copies `cells%id` to a temporary before it calls a procedure that is not `BIND(C)`, even if the dummy argument is `ASYNCHRONOUS`
(seen with `-fdump-tree-original`). The library never learns the array's address, so a non-blocking receive into it is lost, as on MPICH.
