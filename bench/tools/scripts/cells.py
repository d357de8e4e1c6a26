"""cells.py DRAWS SEED: normalises a matrix of cells by genes, and averages samples of its cells."""

import hashlib
import sys
from pathlib import Path

import numpy

CELLS, GENES, SAMPLE = 400_000, 256, 10_000

draws, seed = map(int, sys.argv[1:])
random = numpy.random.default_rng(seed)
matrix = random.standard_exponential((CELLS, GENES), dtype=numpy.float32)
matrix /= matrix.sum(axis=1, keepdims=True)
numpy.log1p(matrix, out=matrix)
ranking = numpy.argsort(matrix[:, 0], kind="stable")
answer = hashlib.sha256(ranking.tobytes())
for _ in range(draws // SAMPLE):
    cells = ranking[(CELLS ** random.random(SAMPLE)).astype(int) - 1]  # Zipf's law.
    answer.update(matrix[cells].mean(axis=0, dtype=numpy.float64).tobytes())
Path("answer").write_text(answer.hexdigest())
