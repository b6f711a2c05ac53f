"""HEAD, and the Date header."""

import email.utils
import http.client
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from promises.nemesis import Cluster, eventually
from support.api import ROW, ask, latest, put


@pytest.mark.parametrize("path", ["/healthz", "/", "/v1/versions/latest/factors/src?format=csv", "/missing"])
def test_head_gives_the_headers_of_a_get_and_no_body(cluster: Cluster, path: str) -> None:
    latest(cluster, put(cluster, "p/0", ROW).json()["version"])

    def on_one_connection() -> list[http.client.HTTPResponse] | None:
        replies = []
        with closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
            for method in ("HEAD", "GET"):
                connection.request(method, path)
                replies.append(connection.getresponse())
                assert bool(replies[-1].read()) == (method == "GET")
        return replies if all(it.status != 503 for it in replies) else None

    before = time.time()
    head, get = eventually("two answers", on_one_connection)
    assert head.status == get.status == (404 if path == "/missing" else 200)
    for name in ("Content-Type", "Content-Length", "Transfer-Encoding"):
        assert head.getheader(name) == get.getheader(name)
    assert before - 2 <= email.utils.parsedate_to_datetime(head.getheader("Date", "")).timestamp() <= time.time()


def test_head_changes_nothing(cluster: Cluster) -> None:
    reply = ask(cluster, "HEAD", "/v1/cluster/init")
    assert (reply.status, reply.headers["allow"]) == (405, "POST")
