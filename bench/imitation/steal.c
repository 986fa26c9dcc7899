/* steal PERCENT: takes that share of its core, as a hypervisor would. Run it with a real-time priority. */
#define _GNU_SOURCE
#include <stdlib.h>

#include "clock.h"

int main(int argc, char **argv)
{
    const int64_t period = SECOND / 500;
    while (argc == 2 && atoi(argv[1]) > 0) {
        int64_t began = now(CLOCK_REALTIME);
        burn(period * atoi(argv[1]) / 100);
        sleep_until(began + period);
    }
}
