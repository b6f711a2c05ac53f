"""Send batches to a tidecp cluster, query its cells, and read its CP model as NumPy arrays."""

from ._client import Ack, Client, Model
from ._patterns import Patterns, SparseFactor
from ._query import Result
from ._transport import Error

__all__ = ["Ack", "Client", "Error", "Model", "Patterns", "Result", "SparseFactor"]
