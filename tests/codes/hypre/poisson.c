/* Poisson's equation in a cube, by BoomerAMG, for a series of sources. */
#include <HYPRE.h>
#include <HYPRE_parcsr_ls.h>
#include <stdio.h>

enum { SIDE = 48, CELLS = SIDE * SIDE * SIDE };

static HYPRE_ParVector vector(int first, int last, int period) {
    HYPRE_IJVector it;
    void *object;
    HYPRE_IJVectorCreate(MPI_COMM_WORLD, first, last, &it);
    HYPRE_IJVectorSetObjectType(it, HYPRE_PARCSR);
    HYPRE_IJVectorInitialize(it);
    for (int row = first; row <= last; row++) HYPRE_IJVectorSetValues(it, 1, &row, &(double){row % period});
    HYPRE_IJVectorAssemble(it);
    HYPRE_IJVectorGetObject(it, &object);
    return object;
}

int main(int argc, char **argv) {
    int rank, ranks, steps[] = {0, 1, -1, SIDE, -SIDE, SIDE * SIDE, -SIDE * SIDE};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    HYPRE_Initialize();
    int first = CELLS / ranks * rank, last = first + CELLS / ranks - 1;
    HYPRE_IJMatrix entries;
    HYPRE_IJMatrixCreate(MPI_COMM_WORLD, first, last, first, last, &entries);
    HYPRE_IJMatrixSetObjectType(entries, HYPRE_PARCSR);
    HYPRE_IJMatrixInitialize(entries);
    for (int row = first; row <= last; row++)
        for (int k = 0; k < 7; k++) {
            int column = row + steps[k];
            if (column >= 0 && column < CELLS) HYPRE_IJMatrixSetValues(entries, 1, &(int){1}, &row, &column, &(double){k ? -1 : 6});
        }
    void *matrix;
    HYPRE_IJMatrixAssemble(entries);
    HYPRE_IJMatrixGetObject(entries, &matrix);
    for (int period = 2; period < 24; period++) {
        HYPRE_ParVector source = vector(first, last, period), solution = vector(first, last, 1);
        HYPRE_Solver solver;
        double square;
        HYPRE_BoomerAMGCreate(&solver);
        HYPRE_BoomerAMGSetTol(solver, 1e-11);
        HYPRE_BoomerAMGSetMaxIter(solver, 100);
        HYPRE_BoomerAMGSetup(solver, matrix, source, solution);
        HYPRE_BoomerAMGSolve(solver, matrix, source, solution);
        HYPRE_ParVectorInnerProd(solution, solution, &square);
        if (rank == 0) printf("%.17g\n", square);
        HYPRE_BoomerAMGDestroy(solver);
    }
    return HYPRE_Finalize() || MPI_Finalize();
}
