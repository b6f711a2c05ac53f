"""A connection that goes dead costs `tidecp ingest` some time, and no rows."""

import socket
import socketserver
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from promises.nemesis import Cluster
from support.sensor import HEADER, Site
from support.trial import TIDECP


def test_a_follower_of_a_pipe_repeats_a_look_up_that_gets_no_answer(cluster: Cluster, tmp_path: Path) -> None:
    site, lost = Site(cluster, tmp_path), threading.Event()
    host, port = cluster.urls[0].removeprefix("http://").split(":")

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while piece := source.recv(65536):
                if piece.startswith(b"GET /v1/producers") and not lost.is_set():
                    lost.set()
                else:
                    sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as far:
                threading.Thread(target=pump, args=(self.request, far), daemon=True).start()
                pump(far, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_address[1]}"
        command = [str(TIDECP), "ingest", "--url", url, "--patience", "2", "--follow", "-"]
        try:
            subprocess.run(command, input=HEADER + site.rows([1, 2, 3]), text=True, timeout=60, check=True)
        finally:
            proxy.shutdown()
    assert lost.is_set()
    site.await_rows([1, 2, 3])
