"""Starts real tidecp nodes on loopback, sends them batches, and reads their answers."""

import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time

import numpy as np

TIDECP = os.path.abspath(os.environ.get("TIDECP", "build/tidecp"))
PORT = int(os.environ.get("PORT", "8000"))
CONTROL = "--control" in sys.argv
ORIGIN = (int(time.time()) // 86400 - 400) * 86400
SOURCE, TARGET = 0x0A000000, 0x0B000000


class Setup(Exception):
    """The scene could not be set."""


class Bug(Exception):
    """The promise was broken."""


def until(test, seconds, pause=0.1):
    """The first true result of `test` within that time, or None."""
    end = time.monotonic() + seconds
    while True:
        if result := test():
            return result
        if time.monotonic() > end:
            return None
        time.sleep(pause)


def flows(src, dst, port, ts, count=None):
    """A binary batch of IPv4 flows. Scalars are repeated."""
    columns = np.broadcast_arrays(*map(np.atleast_1d, (src, dst, port, ts, 1.0 if count is None else count)))
    head = struct.pack("<4s3B5BI", b"\x89TCB", 1, 8, 4, 4, 4, 2, 8, 0, len(columns[0]))
    return head + b"".join(c.astype(t).tobytes() for c, t in zip(columns, (">u4", ">u4", "<u2", "<u8", "<f8")))


def hour(n):
    """The start of the nth hour after a midnight of about a year ago."""
    return ORIGIN + 3600 * n


class Cluster:
    def __init__(self, nodes, *flags, port=None):
        self.n, self.flags, self.port = nodes, [str(f) for f in flags], port or PORT
        self.dir = tempfile.mkdtemp(prefix="tidecp-files-")
        self.procs, self.seq = {}, 0

    def __enter__(self):
        try:
            for i in range(self.n):
                self.start(i)
            if not until(lambda: self.ask(0, "POST", "/v1/cluster/init")[0] in (200, 409), 60):
                raise Setup("the cluster was not founded")
            self.await_ready()
            if len(self.running()) < self.n:
                raise Setup("a node did not start; are the ports free?")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for proc in self.procs.values():
            proc.kill()
            proc.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for i in self.procs:
                shutil.copy(f"{self.dir}/{i}.log", keep)
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, i, flags=None):
        peers = ",".join(f"127.0.0.1:{self.port + 2 * j + 1}" for j in range(self.n))
        flags = self.flags if flags is None else [str(f) for f in flags]
        argv = [TIDECP, "node", "--dir", f"{self.dir}/{i}", "--port", str(self.port + 2 * i)]
        argv += ["--peers", peers] if i < self.n else ["--join", ",".join(map(self.url, range(self.n)))]
        argv += ["--witness-dir", f"{self.dir}/witness", *flags]
        argv += [] if "--threads" in flags else ["--threads", "1"]
        with open(f"{self.dir}/{i}.log", "ab") as log:
            self.procs[i] = subprocess.Popen(argv, stdout=log, stderr=log, stdin=subprocess.DEVNULL)

    def stop(self, i, how=signal.SIGKILL):
        self.procs[i].send_signal(how)
        self.procs[i].wait(150)

    def running(self):
        return [i for i, proc in self.procs.items() if proc.poll() is None]

    def await_ready(self, seconds=60):
        if not until(lambda: all(self.ask(i, "GET", "/readyz")[0] == 200 for i in self.running()), seconds):
            raise Setup("the nodes did not get ready")

    def await_up(self, seconds=60):
        def all_up():
            nodes = (self.get("/v1/cluster") or {}).get("nodes", [])
            return nodes and all(node["up"] for node in nodes)

        if not until(all_up, seconds, 0.3):
            raise Setup("the nodes did not come up")

    def url(self, i):
        return f"http://127.0.0.1:{self.port + 2 * i}"

    def ask(self, i, method, path, body=None, timeout=30):
        """The status, or 0 for no answer, and the reply: parsed if it is JSON."""
        link = http.client.HTTPConnection("127.0.0.1", self.port + 2 * i, timeout=timeout)
        try:
            link.request(method, path, body)
            reply = link.getresponse()
            data = reply.read()
            return reply.status, json.loads(data) if "json" in reply.getheader("Content-Type", "") else data
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()

    def get(self, path, timeout=10):
        """The first 200 that a running node gives, or None."""
        for i in self.running():
            status, reply = self.ask(i, "GET", path, timeout=timeout)
            if status == 200:
                return reply
        return None

    def latest(self):
        return self.get("/v1/versions/latest")

    def offer(self, body, node=None, producer="p", seq=None):
        """One try at the next batch. Returns the status and the reply."""
        node = self.running()[0] if node is None else node
        status, reply = self.ask(node, "PUT", f"/v1/batches/{producer}/{self.seq if seq is None else seq}", body)
        if status == 200 and seq is None:
            self.seq += 1
        return status, reply

    def send(self, body, seconds=60, node=None):
        """Sends the next batch until it is acknowledged."""
        end = time.monotonic() + seconds
        while True:
            status, reply = self.offer(body, node)
            if status == 200:
                return reply
            if status not in (0, 429, 503) or time.monotonic() > end:
                raise Setup(f"a batch got {status}: {reply}")
            time.sleep(0.2)

    def published(self, ack, seconds=60):
        """A version that covers the acknowledged batch, or None if none comes in that time."""

        def covering():
            version = self.latest()
            return version if version and version["version"] >= ack["version"] else None

        return until(covering, seconds)

    def store(self, body, seconds=60):
        """Sends a batch, and returns the version that covers it."""
        if not (version := self.published(self.send(body, seconds), seconds)):
            raise Setup("a batch was not published")
        return version

    def counts_by_hour(self, node=None):
        """The stored count of each hour, by its number, or None if the query fails."""
        query = json.dumps({"from": 0, "group_by": ["hour"], "limit": 10000})
        status, reply = self.ask(self.running()[0] if node is None else node, "POST", "/v1/query", query)
        return {(row["hour"] - ORIGIN) // 3600: row["count"] for row in reply["rows"]} if status == 200 else None

    def files(self, i, prefix):
        return sorted(f"{self.dir}/{i}/{name}" for name in os.listdir(f"{self.dir}/{i}") if name.startswith(prefix))

    def memory_mb(self, i, field="VmRSS"):
        try:
            with open(f"/proc/{self.procs[i].pid}/status") as status:
                return next((int(line.split()[1]) / 1024 for line in status if line.startswith(field)), 0)
        except OSError:
            return 0

    def disk_mb(self, i):
        total = 0
        for folder, _, names in os.walk(f"{self.dir}/{i}"):
            for name in names:
                try:
                    total += os.stat(f"{folder}/{name}").st_size
                except OSError:
                    pass
        return total / 2**20

    def log(self, i):
        with open(f"{self.dir}/{i}.log", errors="replace") as log:
            return log.read()

    def last_warning(self):
        """For the reader only: no verdict rests on it."""
        lines = [line for i in self.procs for line in self.log(i).splitlines() if "stopped computing" in line]
        return max(lines, default="")


def run(main):
    """Exits 0 with what `main` returns, 1 if it raises Bug, and 2 if it raises Setup."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        print("OK:", main())
    except Bug as bug:
        print("BUG:", bug)
        sys.exit(1)
    except (Setup, subprocess.TimeoutExpired) as error:
        print("SETUP:", error)
        sys.exit(2)
