// Parts of recorder.c. In each round there is a new dataset with a row for each rank. All of it is filled, and then each rank
// writes the start of its row, so a fill that comes late or twice shows.
enum { ROW = 16, WRITTEN = 12 };
static const u64 FILL = 0x5555555555555555;

static void draw_row(u64 *row, const char *file) {
    fill(row, WRITTEN, draw());
    note("row %s %lx", file, row[0]);
}

// ---- filled: the calls that HDF5 1.14 makes for that. One rank has all of the collective fill, so the others are done first.
static MPI_File filled_file;
static void filled(void) {
    u64 all[size * ROW], row[ROW];
    MPI_Datatype words;
    if (!round_) need(!MPI_File_open(WORLD, path("filled", -1), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &filled_file), "filled");
    for (int k = 0; k < size * ROW; k++) all[k] = FILL;
    MPI_Type_contiguous(size * ROW, U64, &words), MPI_Type_commit(&words);
    MPI_File_set_view(filled_file, round_ * sizeof all, MPI_BYTE, words, "native", MPI_INFO_NULL);
    need(!MPI_File_write_at_all(filled_file, 0, all, round_ % size == rank, words, MPI_STATUS_IGNORE), "write_at_all");
    MPI_File_set_view(filled_file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
    draw_row(row, "filled");
    need(!MPI_File_write_at(filled_file, round_ * sizeof all + rank * sizeof row, row, WRITTEN, U64, MPI_STATUS_IGNORE), "write_at");
    MPI_Type_free(&words);
}

// ---- hdf5: the library itself. Chunks span the rows, and writes are in turn independent, collective and compressed.
#ifdef WITH_HDF5
#include <hdf5.h>
static hid_t hdf5_file;

static void transfer(hid_t set, int of, u64 *row, int writes, int is_collective) {
    hsize_t start[] = {of, 0}, count[] = {1, writes ? WRITTEN : ROW};
    hid_t memory = H5Screate_simple(2, count, NULL), space = H5Dget_space(set), how = H5Pcreate(H5P_DATASET_XFER);
    H5Sselect_hyperslab(space, H5S_SELECT_SET, start, NULL, count, NULL);
    H5Pset_dxpl_mpio(how, is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT);
    if (writes) need(H5Dwrite(set, H5T_NATIVE_ULONG, memory, space, how, row) >= 0, "H5Dwrite");
    else need(H5Dread(set, H5T_NATIVE_ULONG, memory, space, how, row) >= 0, "H5Dread");
    H5Pclose(how), H5Sclose(space), H5Sclose(memory);
    need(H5Dclose(set) >= 0, "H5Dclose");
}

static void hdf5(void) {
    if (!round_) {
        hid_t access = H5Pcreate(H5P_FILE_ACCESS);
        H5Pset_fapl_mpio(access, WORLD, MPI_INFO_NULL);
        need((hdf5_file = H5Fcreate(path("hdf5", -1), H5F_ACC_TRUNC, H5P_DEFAULT, access)) >= 0, "H5Fcreate");
        H5Pclose(access);
    }
    u64 row[ROW];
    char name[30];
    hsize_t whole[] = {size, ROW}, chunk[] = {3, ROW / 2};
    hid_t space = H5Screate_simple(2, whole, NULL), layout = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_chunk(layout, 2, chunk), H5Pset_fill_value(layout, H5T_NATIVE_ULONG, &FILL);
    if (round_ % 3 == 2) H5Pset_deflate(layout, 1);
    snprintf(name, sizeof name, "%ld", round_);
    draw_row(row, "hdf5");
    transfer(H5Dcreate2(hdf5_file, name, H5T_NATIVE_ULONG, space, H5P_DEFAULT, layout, H5P_DEFAULT), rank, row, 1, round_ % 3);
    H5Pclose(layout), H5Sclose(space);
    MPI_Barrier(WORLD);

    long earlier = mix(round_) % (round_ + 1);
    snprintf(name, sizeof name, "%ld", earlier);
    transfer(H5Dopen2(hdf5_file, name, H5P_DEFAULT), right, row, 0, round_ % 2);
    note("reread %ld %lx %lx %lx", earlier, row[0], row[WRITTEN - 1], row[ROW - 1]), absorb(digest(row, ROW));
}
static void close_hdf5(void) { need(H5Fclose(hdf5_file) >= 0, "H5Fclose"); }
#else
static void hdf5(void) { need(0, "built without HDF5"); }
static void close_hdf5(void) {}
#endif
