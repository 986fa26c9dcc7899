import concurrent.futures
import ctypes
import hashlib

import numpy

checkpoint = ctypes.CDLL("libcheckpoint.so").checkpoint
random = numpy.random.default_rng(1)
matrix = random.random((500, 500))

with concurrent.futures.ThreadPoolExecutor(2) as pool:
    for step in range(3):
        product = pool.submit(numpy.matmul, matrix, matrix)
        checkpoint()
        matrix = numpy.sin(numpy.linalg.inv(product.result()) + random.random(matrix.shape))
        print(hashlib.sha256(matrix.tobytes()).hexdigest())

# A library that is first loaded after a restore.
import decimal

print(decimal.Decimal(1) / 7)
