#include "checks.h"

/* A type, with the places of its numbers in the file and its extent there. */
typedef struct { MPI_Datatype type; int count, places[64], extent; } Model;

static Model wrap(Model old) {
    /* Each constructor makes two copies, the second so many items or bytes after the first. */
    int items = 1 + rand() % 3, kind = rand() % 8, ones[] = {1, 1};
    MPI_Aint bytes[] = {0, old.extent + 4 * (rand() % 4)};
    MPI_Datatype inner;
    Model new = {.count = 2 * old.count};
    int second = kind < 3 ? items * old.extent : kind == 3 ? old.extent : bytes[1];
    new.extent = kind == 3 ? (items + 1) * old.extent : kind == 7 ? 2 * second : second + old.extent;
    switch (kind) {
    case 0: MPI_Type_vector(2, 1, items, old.type, &new.type); break;
    case 1: MPI_Type_indexed(2, ones, (int[]){0, items}, old.type, &new.type); break;
    case 2: MPI_Type_dup(old.type, &inner), MPI_Type_create_indexed_block(2, 1, (int[]){0, items}, inner, &new.type); break;
    case 3: MPI_Type_create_subarray(1, (int[]){items + 1}, (int[]){2}, (int[]){0}, MPI_ORDER_C, old.type, &new.type); break;
    case 4: MPI_Type_create_hvector(2, 1, second, old.type, &new.type); break;
    case 5: MPI_Type_create_hindexed(2, ones, bytes, old.type, &new.type); break;
    case 6: MPI_Type_create_struct(2, ones, bytes, (MPI_Datatype[]){old.type, old.type}, &new.type); break;
    case 7: MPI_Type_create_resized(old.type, 0, second, &inner), MPI_Type_contiguous(2, inner, &new.type); break;
    }
    for (int at = 0; at < new.count; at++) new.places[at] = old.places[at % old.count] + at / old.count * second;
    return new;
}

static void test(void) {
    static unsigned char written[1 << 16];
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, "numbers", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    for (int round = 0; round < 200; round++) {
        Model model = {MPI_LONG, 1, {0}, 4};
        long numbers[32];
        MPI_Aint extent;
        for (int depth = 0; depth <= round % 4; depth++) model = wrap(model);
        for (int at = 0; at < 32; at++) numbers[at] = round << 8 | (at + 1);
        MPI_Type_commit(&model.type);
        MPI_File_set_view(file, 0, MPI_LONG, model.type, "external32", MPI_INFO_NULL);
        MPI_File_get_type_extent(file, model.type, &extent);
        MPI_File_write(file, numbers, 2 * model.count, MPI_LONG, MPI_STATUS_IGNORE);
        MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
        MPI_File_read(file, written, 2 * model.extent, MPI_BYTE, MPI_STATUS_IGNORE);
        for (int at = 0; at < 2 * model.count; at++) {
            unsigned char expected[] = {0, 0, round, at + 1};
            CHECK(!memcmp(written + at / model.count * model.extent + model.places[at % model.count], expected, 4));
        }
        CHECK(extent == model.extent);
    }
}
