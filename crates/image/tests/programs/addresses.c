#include "check.h"

int main(void) {
    for (int round = 0; round < 3; round++) {
        checkpoint();
        int descriptor = dup(1);
        printf("%p %p %p %d\n", malloc(100000), malloc(5 * MIB), map(4096, READ_WRITE, MAP_PRIVATE, -1), descriptor);
    }
    puts("done");
}
