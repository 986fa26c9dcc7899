// Prints the words of the datasets 0, 1, 2 and so on of the file that is named, with no MPI and no Holdfast between.
#include <hdf5.h>
#include <stdio.h>

int main(int argc, char **argv) {
    static unsigned long words[1 << 16];
    char name[30];
    hid_t file = H5Fopen(argv[1], H5F_ACC_RDONLY, H5P_DEFAULT);
    for (long round = 0; sprintf(name, "%ld", round), H5Lexists(file, name, H5P_DEFAULT) > 0; round++) {
        hid_t set = H5Dopen2(file, name, H5P_DEFAULT), space = H5Dget_space(set);
        if (H5Dread(set, H5T_NATIVE_ULONG, H5S_ALL, H5S_ALL, H5P_DEFAULT, words) < 0) return 1;
        fwrite(words, 8, H5Sget_simple_extent_npoints(space), stdout);
        H5Sclose(space), H5Dclose(set);
    }
    return file < 0;
}
