"""SIGHUP reloads a node's certificates, and browsers can get the company's own."""

import shutil
import signal
import socket
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from promises.nemesis import Node, eventually, kill, start
from promises.transport import Transport
from support.access import Secured, make_keys, port_scan, secured, transport_for
from support.api import put
from support.company import CONSOLE, Authority
from support.trial import StartCluster, run, tidecp

__all__ = ["secured"]


def presented(node: Node, name: str = "127.0.0.1") -> bytes:
    anything = ssl.create_default_context()
    anything.check_hostname, anything.verify_mode = False, ssl.CERT_NONE
    with (
        socket.create_connection(("127.0.0.1", urlsplit(node.url).port or 0)) as plain,
        anything.wrap_socket(plain, server_hostname=name) as connection,
    ):
        return connection.getpeercert(binary_form=True) or b""


def content_of(file: Path) -> bytes:
    return ssl.PEM_cert_to_DER_cert(file.read_text())


def warning_of(node: Node, transport: Transport) -> str:
    reply = transport.get(f"{node.url}/v1/cluster")
    return str(reply.json()["certificate"]["warning"]) if reply.status == 200 else reply.text


def test_a_new_authority_takes_over_with_no_restart(secured: Secured) -> None:
    cluster, keys = secured.cluster, secured.keys
    tidecp("keys", "--dir", keys, "--renew", "--host", "n4.example")
    for node in cluster.nodes:
        node.signal(signal.SIGHUP)
    eventually(
        "the new certificate", lambda: {presented(it) for it in cluster.nodes} == {content_of(keys / "node.pem")}
    )
    assert all(it.is_running() for it in cluster.nodes)

    # A peer that knows only the new authority must be let in, and must get the new certificate.
    mark = "-----BEGIN CERTIFICATE-----"
    (keys / "ca.pem").write_text(mark + (keys / "ca.pem").read_text().split(mark)[2])
    kill(cluster.nodes[:1])
    start(cluster.nodes[:1])
    cluster.transport = transport_for(keys, "admin")
    eventually("the peer", lambda: cluster.transport.get(f"{cluster.urls[0]}/readyz").status == 200)
    put(cluster, "p/0", port_scan("10.0.0.1", "10.0.0.2"))


def test_a_bad_certificate_leaves_the_old_one_and_says_why(start_cluster: StartCluster, tmp_path: Path) -> None:
    keys, other, company = make_keys(tmp_path / "keys"), make_keys(tmp_path / "other"), Authority(tmp_path)
    good = shutil.copytree(keys, tmp_path / "good")
    transport = transport_for(keys, "admin")
    node = start_cluster(1, "--credentials", keys, transport=transport).nodes[0]

    def refuses(cause: str) -> None:
        node.signal(signal.SIGHUP)
        eventually(cause, lambda: cause in warning_of(node, transport) and cause in node.log.read_text())
        assert presented(node) == presented(node, CONSOLE) == content_of(good / "node.pem")
        shutil.copytree(good, keys, dirs_exist_ok=True)
        (keys / "browser.pem").unlink(missing_ok=True)

    (keys / "node.pem").write_text((good / "node.pem").read_text()[:200])
    refuses("node.pem: bad end line")
    shutil.copy(other / "node.key", keys)
    refuses("node.key: key values mismatch")
    shutil.copy(other / "ca.pem", keys)
    refuses("nodes with this ca.pem would refuse")
    company.issue(keys / "node", "IP:127.0.0.1", days=-1)
    shutil.copy(company.file, keys / "ca.pem")
    refuses("certificate has expired")
    company.issue(keys / "browser", f"DNS:{CONSOLE}", days=-1)
    refuses("browser.pem is valid only from")
    company.issue(keys / "browser", "DNS:localhost")
    refuses("no name that node.pem lacks")
    as_admin = ("--url", node.url, "--ca-file", keys / "ca.pem", "--token-file", keys / "admin.token")
    assert "keeps its old certificates" in run("status", *as_admin).stdout
    node.signal(signal.SIGHUP)
    eventually("no warning", lambda: not warning_of(node, transport))


def test_only_the_consoles_name_gets_the_companys_certificate(start_cluster: StartCluster, tmp_path: Path) -> None:
    keys, company = make_keys(tmp_path / "keys"), Authority(tmp_path)
    company.issue(keys / "browser", f"DNS:{CONSOLE},DNS:localhost", days=5)
    transport = transport_for(keys, "admin")
    node = start_cluster(1, "--credentials", keys, transport=transport).nodes[0]
    assert presented(node, CONSOLE) == content_of(keys / "browser.pem")
    assert {presented(node, it) for it in ("127.0.0.1", "localhost", "other.example")} == {
        content_of(keys / "node.pem")
    }
    assert "browser.pem expires on" in warning_of(node, transport)
    assert "\ntidecp_browser_certificate_expiry_timestamp_seconds " in transport.get(f"{node.url}/metrics").text

    company.issue(keys / "browser", f"DNS:{CONSOLE}")
    node.signal(signal.SIGHUP)
    eventually("the renewal", lambda: presented(node, CONSOLE) == content_of(keys / "browser.pem"))
    assert not warning_of(node, transport)


def test_a_node_without_credentials_outlives_a_hang_up(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    cluster.nodes[0].signal(signal.SIGHUP)
    put(cluster, "p/0", port_scan("10.0.0.1", "10.0.0.2"))
    assert cluster.nodes[0].is_running()
