"""Times `tidecp ingest` on a pipe by itself, against a stand-in that acknowledges each batch after a fixed delay.

./dev bench ingest_pipe build/tidecp conn.json --delay 0.25
"""

import argparse
import json
import subprocess
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.local_cluster import local_cluster


def stand_in(cluster_url: str, delay: float) -> ThreadingHTTPServer:
    """Passes reads on to an empty cluster, and throws batches away."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def answer(self, body: bytes) -> None:
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self) -> None:
            if self.path.endswith("?receipts=false"):  # The sender checks that its batches are still there.
                self.answer(json.dumps({"admitted": [[0, 2**62]]}).encode())
                return
            with urllib.request.urlopen(cluster_url + self.path) as reply:
                self.answer(reply.read())

        def do_PUT(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            time.sleep(delay)
            self.answer(json.dumps({"entries": 0, "version": 1, "outside_window": 0, "outside_history": 0}).encode())

        def log_message(self, format: str, *args: object) -> None:
            pass

    return ThreadingHTTPServer(("127.0.0.1", 0), Handler)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="of any release")
    parser.add_argument("log")
    parser.add_argument("--delay", type=float, default=0.25, help="seconds until a batch is acknowledged")
    flags = parser.parse_args()
    with local_cluster(1, "--rank", 8) as url, stand_in(url, flags.delay) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [flags.binary, "ingest", "--url", f"http://127.0.0.1:{server.server_port}"]
        start = time.monotonic()
        with subprocess.Popen(["cat", flags.log], stdout=subprocess.PIPE) as feed:
            summary = subprocess.check_output(command, stdin=feed.stdout, text=True)
        print(f"{summary.strip()}; {int(summary.split()[0]) / (time.monotonic() - start):,.0f} rows/s")
        server.shutdown()


if __name__ == "__main__":
    main()
