# A process joins before any constructor

## The problem

The loader runs a preloaded library's constructor after those of the program's libraries. So their files were unprotected ([I165](bugs/i165-librarys-constructor-empties-log.md)).
The first fix joined at a constructor's first call on a file of the job's, in programs that are linked against MPI, since glibc 2.34.
Whatever a constructor had done before that call was unrecorded, and each such thing became a bug: [its process id, its `umask`, its socket](bugs/i200-constructors-after-early-join.md).

## The rule

Every process starts the library right after libc's own constructor. The lazy join is gone, with the checkpoint that it waited for.

| Hook | Why not |
| --- | --- |
| `-z initfirst` | Only one library has that place. Before glibc 2.34 it is libpthread, and any library may take it. |
| That since 2.34, and a resolver before | It was tried, and works. But it is two mechanisms, and a library that takes the place turns the first off. |
| **An `IFUNC` resolver that replaces libc's last constructor** | Chosen. The loader calls it while it relocates, on every glibc. |

The resolver calls nothing of libc's, since a sanitizer or the program may define those names and is not relocated yet. It reads the loader's list for debuggers instead.
So Valgrind and ThreadSanitizer, which were exceptions, need none.

Three kinds of constructor run before libc's: that of a library with `-z initfirst`, a program's `.preinit_array`, and that of a library which names no other.
Under a script each still ran twice. So the resolver also replaces the very first constructor, and if there is one of those, libc's are run from there (`joining/before_libc.rs`).
A sanitizer starts from `.preinit_array` itself, and must do so before libc's functions are used. So it is started first.

OpenMP is taken over later, in the library's own constructor. To look into libgomp by `dlopen` runs its constructor, before another library's has set `OMP_NUM_THREADS`.

## Wrong guess

That joining so early would change how OpenBLAS, OpenMP and allocators start. It was rejected for that, untried.
In a trial, programs with OpenBLAS, libgomp, libomp, jemalloc, tcmalloc and AddressSanitizer all ended right, each with an early and a late kill.

## Attacked

- Beside a sanitizer, the constructors that precede libc's still ran twice under a script. Now the sanitizer is started first, and then libc.
- Under a script, a constructor's append stopped a program that loads MPI by `dlopen`. Such a one names `MPI_Init` for `dlsym`, so it now stands in just before that change (`joining/unlinked.rs`).
  One that has no such text, since only a plugin of its uses MPI, still stops as it does for a change in `main`, and needs `HOLDFAST_ATTACH=load`.
  To discard the second run's appends was rejected unbuilt: a banner with the time would differ, and the second run would see a longer file than the first.
- Python with OpenBLAS's threads ended right through a loss, also with jemalloc and tcmalloc.
