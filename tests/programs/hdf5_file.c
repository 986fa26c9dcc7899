/* Each round writes a file with parallel HDF5, and the first rank adds that file's bytes to the digest. */

#include <hdf5.h>

#include "rounds.h"

enum { ROWS = 32, WIDTH = 128, STEPS = 3 };

static long block[ROWS * WIDTH];

static void write_step(hid_t file, int step, int round) {
  hsize_t whole[] = {ROWS, ranks * WIDTH}, part[] = {ROWS, WIDTH}, start[] = {0, me * WIDTH};
  hid_t in_file = H5Screate_simple(2, whole, NULL), in_memory = H5Screate_simple(2, part, NULL);
  hid_t creation = H5Pcreate(H5P_DATASET_CREATE), transfer = H5Pcreate(H5P_DATASET_XFER);
  H5Pset_obj_track_times(creation, 0);
  if (step == 1) H5Pset_chunk(creation, 2, (hsize_t[]){ROWS / 2, 2 * WIDTH});
  H5Pset_dxpl_mpio(transfer, step == 2 ? H5FD_MPIO_INDEPENDENT : H5FD_MPIO_COLLECTIVE);
  hid_t data = H5Dcreate2(file, (char[]){'a' + step, 0}, H5T_NATIVE_LONG, in_file, H5P_DEFAULT, creation, H5P_DEFAULT);
  for (int index = 0; index < ROWS * WIDTH; index++) block[index] = 100000 * me + 10 * index + step + round;
  H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start, NULL, part, NULL);
  linger();
  if (H5Dwrite(data, H5T_NATIVE_LONG, in_memory, in_file, transfer, block) < 0) MPI_Abort(world, 1);
  H5Dclose(data), H5Pclose(creation), H5Pclose(transfer), H5Sclose(in_file), H5Sclose(in_memory);
}

static uint64_t one_round(int round) {
  hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
  H5Pset_fapl_mpio(access, world, MPI_INFO_NULL);
  H5Pset_obj_track_times(creation, 0);
  hid_t file = H5Fcreate("field.h5", H5F_ACC_TRUNC, creation, access);
  for (int step = 0; step < STEPS; step++) write_step(file, step, round);
  if (H5Fclose(file) < 0) MPI_Abort(world, 1);
  H5Pclose(access), H5Pclose(creation);
  MPI_Barrier(world);
  uint64_t digest = 0;
  FILE *bytes = me == 0 ? fopen("field.h5", "r") : NULL;
  for (int byte; bytes && (byte = getc(bytes)) != EOF;) digest = mix(digest, byte);
  if (bytes) fclose(bytes);
  MPI_Barrier(world);
  return digest;
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  join(MPI_COMM_WORLD);
  run_rounds(one_round);
  MPI_Finalize();
}
