// The record that a rank keeps of itself, which README.md describes.
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

static FILE *record;
static uint32_t chain;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15u + 1;
    x = (x ^ x >> 29) * 0xd6e8feb86659fd93u;
    return x ^ x >> 32;
}

static uint64_t digest(const void *data, size_t length) {
    uint64_t sum = length;
    for (size_t at = 0; at < length; at += 8) {
        uint64_t word = 0;
        memcpy(&word, (const char *)data + at, length - at < 8 ? length - at : 8);
        sum = mix(sum ^ word);
    }
    return sum;
}

static uint64_t bits(double value) {
    uint64_t word;
    memcpy(&word, &value, 8);
    return word;
}

__attribute__((format(printf, 1, 2))) static void note(const char *format, ...) {
    char line[200];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(line, sizeof line, format, arguments);
    va_end(arguments);
    chain = ~chain;
    for (char *c = line; *c; c++) {
        chain ^= (unsigned char)*c;
        for (int bit = 0; bit < 8; bit++) chain = chain >> 1 ^ (chain & 1 ? 0xedb88320 : 0);
    }
    chain = ~chain;
    fprintf(record, "%08x %s\n", chain, line);
}
