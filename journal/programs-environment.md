# The program's own environment (C6 to C9)

Each of these programs ran under MPICH, and failed or was misjudged here. The tests are in `tests/bugs/process`, around `own_environment.cpp`.

| Problem | Rule | Not taken |
| --- | --- | --- |
| A reduction with automatic arrays overflowed our second stack of 64 MiB | The second stacks grow down, so the kernel applies `ulimit -s` | Running callbacks on the program's stack would leave our pointers there, and so in its padding. A huge fixed mapping costs old kernels a scan in each snapshot |
| An exception from a callback left the library on the program's stack for good | `switch` has a personality routine, which gives the stack back. So does [a `longjmp`](bugs/i122-longjmp-keeps-librarys-stack.md) | |
| Our timing arithmetic raised `FE_INEXACT` | `switch` masks it, and puts flag and mask back. A program that has raised it already pays one `stmxcsr` a call | Masking everything would hide an overflow in a reduction from `-ffpe-trap` |
| `ulimit -v` barred the arena's 1 TiB | The arena maps a quarter of the limit, and the budgets shrink to fit | Mapping on demand would need a check at each block, in each process |
| AddressSanitizer refused to start, and its `memcpy` refused a snapshot | We export its default options, and copy with `rep movsb` | |
| ThreadSanitizer refused our layout of addresses | The process starts again in the usual one, and our own `memcpy` goes straight to libc. GCC 12's shadow covers our stacks and the restorer, so it has neither | Moving all our addresses into its few free ranges would change every image. Preloading it first, with a suppression for our library, was tried: the first replay differed |
| One reduction of 128 MiB left 256 MiB in every checkpoint | A snapshot first discards the heap's free blocks of 1 MiB and more. That image now has 1 MiB | Freeing at once would fault in each collective's buffers anew. Trimming frees only the top |
| A snapshot allocated all anonymous shared memory | It reads only what `mincore` finds, unless the machine has anything in swap | |
| `check` called `multiprocessing.Lock()` unsafe | A new semaphore is reported only if it still has its name at the next message. Opening an existing one always is | |
