#include "tile.h"

#include <limits.h>

/* The digits of a rank number, least significant first. Each digit grows a patch of tiles along one
 * axis, the shorter where it can, so that consecutive ranks (which share a machine) lie together. */
struct numbering {
    int digits;
    struct { int axis, radix; } digit[32];
};

static int least_factor(int n)
{
    for (int factor = 2; factor <= n / factor; factor++)
        if (n % factor == 0)
            return factor;
    return n;
}

void tile_arrange(int ranks, int *across, int *down)
{
    *across = *down = 1;
    while (ranks > 1) {
        int factor = least_factor(ranks);
        *(*across <= *down ? across : down) *= factor;
        ranks /= factor;
    }
}

static struct numbering number_tiles(const int tiles[2])
{
    struct numbering numbering = {0};
    int patch[2] = {1, 1};
    while (patch[0] < tiles[0] || patch[1] < tiles[1]) {
        int factor[2];
        for (int axis = 0; axis < 2; axis++)
            factor[axis] = patch[axis] < tiles[axis] ? least_factor(tiles[axis] / patch[axis]) : INT_MAX;
        int axis = factor[0] != factor[1] ? factor[1] < factor[0] : patch[1] < patch[0];
        numbering.digit[numbering.digits].axis = axis;
        numbering.digit[numbering.digits++].radix = factor[axis];
        patch[axis] *= factor[axis];
    }
    return numbering;
}

static void place_of(const struct numbering *numbering, int rank, int place[2])
{
    int unit[2] = {1, 1};
    place[0] = place[1] = 0;
    for (int i = 0; i < numbering->digits; i++) {
        int axis = numbering->digit[i].axis, radix = numbering->digit[i].radix;
        place[axis] += rank % radix * unit[axis];
        unit[axis] *= radix;
        rank /= radix;
    }
}

static int rank_at(const struct numbering *numbering, int place[2])
{
    int rank = 0, unit = 1;
    for (int i = 0; i < numbering->digits; i++) {
        int axis = numbering->digit[i].axis, radix = numbering->digit[i].radix;
        rank += place[axis] % radix * unit;
        place[axis] /= radix;
        unit *= radix;
    }
    return rank;
}

/* Picks the split whose largest tile, with a margin for the cost of its halo, is smallest. */
static bool split(int ranks, const int blocks[2], int tiles[2])
{
    long best = LONG_MAX;
    for (int across = 1; across <= ranks && across <= blocks[0]; across++) {
        int down = ranks / across;
        if (across * down != ranks || down > blocks[1])
            continue;
        long cost = ((blocks[0] + across - 1) / across + 1L) * ((blocks[1] + down - 1) / down + 1L);
        if (cost < best) {
            best = cost;
            tiles[0] = across;
            tiles[1] = down;
        }
    }
    return best != LONG_MAX;
}

static int edge(int place, int tiles, int blocks)
{
    return (int)((long)place * blocks / tiles) * TILE_BLOCK;
}

bool tile_find(struct tile *tile, int rank, int ranks, int width, int height)
{
    int blocks[2] = {width / TILE_BLOCK, height / TILE_BLOCK}, tiles[2] = {1, 1}, place[2];
    if (!split(ranks, blocks, tiles))
        return false;
    struct numbering numbering = number_tiles(tiles);
    place_of(&numbering, rank, place);

    tile->rank = rank;
    tile->x = edge(place[0], tiles[0], blocks[0]);
    tile->y = edge(place[1], tiles[1], blocks[1]);
    tile->width = edge(place[0] + 1, tiles[0], blocks[0]) - tile->x;
    tile->height = edge(place[1] + 1, tiles[1], blocks[1]) - tile->y;
    for (int side = 0; side < SIDES; side++) {
        int axis = side / 2, beside[2] = {place[0], place[1]};
        beside[axis] = (place[axis] + (side % 2 ? 1 : tiles[axis] - 1)) % tiles[axis];
        tile->neighbour[side] = rank_at(&numbering, beside);
    }
    return true;
}
