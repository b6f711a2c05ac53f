"""Checks a running cluster against its promises, from the outside.

`recorder` plays the clients and writes down all that they send and get, `checker` judges that record, and `nemesis`
breaks local node processes meanwhile. The recorder needs only the standard library; the checker also needs NumPy.
"""

import os

# The refits' matrices are small: BLAS threads only spin, and starve the nodes under test. Set before NumPy loads.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
