/* Hashes results that glibc computes differently with and without fused multiply-add. */
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

int main(void) {
    uint64_t hash = 0, bits;
    for (int i = 1; i < 50000; i++) {
        double x = i * 0.001, y = sin(x * 100) * exp(x) * pow(x, 1.1) * atan(x);
        memcpy(&bits, &y, sizeof bits);
        hash = hash * 31 + bits;
    }
    printf("%lx\n", hash);
}
