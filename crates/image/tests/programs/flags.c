#include "check.h"
#include <linux/membarrier.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { PAGE = 4096, MSEAL = 462 };

int main(void) {
    char *pages = map(4 * PAGE, READ_WRITE, MAP_PRIVATE, -1), *wiped = pages + PAGE, *kept = wiped + PAGE, *sealed = kept + PAGE;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | MAP_GROWSDOWN, status;
    volatile char *stack = mmap((void *)0x300000000000, PAGE, READ_WRITE, flags, -1, 0);
    memset(pages, 1, 4 * PAGE);
    CHECK(!madvise(wiped, PAGE, MADV_WIPEONFORK) && !madvise(kept, PAGE, MADV_DONTFORK) && !mlock(pages, PAGE));
    int is_sealed = !syscall(MSEAL, sealed, PAGE, 0);
    int has_barriers = !syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0);
    CHECK(!prctl(PR_SET_TIMERSLACK, 1234));
    for (int round = 1; round <= 2; round++) {
        checkpoint();
        stack[-round * PAGE] = 1;
        if (!fork()) _exit(*pages != 1 || *wiped != 0 || !msync(kept, PAGE, MS_ASYNC));
        CHECK(wait(&status) > 0 && status == 0 && *wiped == 1 && *kept == 1);
        CHECK(madvise(pages, PAGE, MADV_DONTNEED) && (!is_sealed || munmap(sealed, PAGE)));
        CHECK(!has_barriers || !syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
        CHECK(prctl(PR_GET_TIMERSLACK) == 1234);
    }
    puts("done");
}
