"""Send batches to a tidecp cluster, and read its CP model as NumPy arrays."""

from ._client import Ack, Client, Model
from ._transport import Error

__all__ = ["Ack", "Client", "Error", "Model"]
