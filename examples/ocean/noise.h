/* Hashes, and random numbers that are a function of place and time alone. */
#pragma once

#include <stdint.h>

/* Folds `value` into `hash`. For a given hash, different values give different results. */
static inline uint64_t mix(uint64_t hash, uint64_t value)
{
    uint64_t bits = (hash ^ value) * 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
    return bits ^ bits >> 29;
}

static inline uint64_t mix_double(uint64_t hash, double value)
{
    union { double value; uint64_t bits; } same = {value};
    return mix(hash, same.bits);
}

static inline uint64_t mix_place(uint64_t hash, int x, int y)
{
    return mix(hash, (uint64_t)x << 32 | (uint32_t)y);
}

/* Uniform between -1 and 1. */
static inline double noise(uint64_t hash)
{
    return (double)(int64_t)hash * 0x1p-63;
}

/* Noise that varies smoothly over `scale` cells. */
static inline double smooth_noise(uint64_t seed, int x, int y, int scale)
{
    double east = (double)(x % scale) / scale, north = (double)(y % scale) / scale, sum = 0;
    for (int dy = 0; dy < 2; dy++)
        for (int dx = 0; dx < 2; dx++)
            sum += (dx ? east : 1 - east) * (dy ? north : 1 - north) *
                   noise(mix_place(seed, x / scale + dx, y / scale + dy));
    return sum;
}
