/* All that ranks say to each other: halos, and sums that do not depend on the order of their terms. */
#pragma once

#include <stdint.h>

#include "field.h"
#include "options.h"
#include "tile.h"

struct exchange {
    const struct tile *tile;
    bool timed;
    double *outgoing[SIDES], *incoming[SIDES];

    int64_t sent[SIDES]; /* Bytes of halos so far. */
    int64_t halos, reductions;
    double seconds; /* Spent on halos, if `timed`. */
};

/* A sum in fixed point: three digits of 30 bits, with room above each for the carries of 2^33 terms. */
struct exact {
    int64_t digit[3];
};

void exchange_init(struct exchange *exchange, const struct tile *tile, const struct options *options);

/* Fills a field's halo, all but the corners, from the four neighbours. */
void exchange_halo(struct exchange *exchange, struct field *field);

/* Replaces each of `count` sums by its total over all ranks. */
void exchange_sums(struct exchange *exchange, struct exact *sums, int count);

/* Adds a term below 2^20 in size, dropping what lies below 2^-70. */
static inline void exact_add(struct exact *sum, double term)
{
    term *= 0x1p10;
    for (int i = 0; i < 3; i++) {
        int64_t digit = (int64_t)term;
        sum->digit[i] += digit;
        term = (term - (double)digit) * 0x1p30;
    }
}

static inline double exact_value(const struct exact *sum)
{
    return (double)sum->digit[0] * 0x1p-10 + (double)sum->digit[1] * 0x1p-40 + (double)sum->digit[2] * 0x1p-70;
}

/* Lets a sum modulo 2^64 ride along with the others. */
static inline struct exact exact_from_bits(uint64_t bits)
{
    return (struct exact){{0, (int64_t)(bits >> 32), (int64_t)(bits & UINT32_MAX)}};
}

static inline uint64_t exact_bits(const struct exact *sum)
{
    return ((uint64_t)sum->digit[1] << 32) + (uint64_t)sum->digit[2];
}
