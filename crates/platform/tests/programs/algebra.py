#!/usr/bin/python3
import hashlib

import numpy

matrix = numpy.random.default_rng(1).random((100, 100))
for result in matrix @ matrix, numpy.linalg.inv(matrix), numpy.exp(matrix), numpy.sin(matrix.astype("f")):
    print(hashlib.sha256(result.tobytes()).hexdigest())
