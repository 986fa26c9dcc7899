"""A pool of workers, with tasks of uneven lengths."""
from mpi4py.futures import MPIPoolExecutor


def orbit(number):
    x = 1 / (number + 3)
    for _ in range(500_000 * (1 + number % 5)):
        x = 3.9 * x * (1 - x)
    return x


if __name__ == "__main__":
    with MPIPoolExecutor() as workers:
        print(*workers.map(orbit, range(200)))
