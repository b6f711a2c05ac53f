"""Tests that run side by side leave each other's ports alone."""

import socket
from unittest.mock import patch

import pytest

from promises.nemesis import PORTS, reserve_ports


def test_the_search_for_a_block_binds_no_port_that_a_stopped_node_needs() -> None:
    with reserve_ports(PORTS) as block, patch("socket.create_server", wraps=socket.create_server) as bind:
        _, first = address = block.getsockname()
        with pytest.raises(OSError, match="no block"):
            reserve_ports(range(first, first + 1, PORTS.step))
    bind.assert_called_once_with(address)
