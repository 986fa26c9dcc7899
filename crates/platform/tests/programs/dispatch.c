/* Picks its kernel by the processor's make, as tuned codes do. */
#include <stdio.h>

int main(void) {
    int lanes = __builtin_cpu_is("intel") ? 8 : 4;
    float parts[8] = {0}, sum = 0;
    for (int term = 1; term <= 100000; term++) parts[term % lanes] += 1.0f / term;
    for (int lane = 0; lane < lanes; lane++) sum += parts[lane];
    printf("%a\n", sum);
}
