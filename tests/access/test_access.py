"""TLS and tokens."""

import shutil
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from promises.nemesis import Cluster, kill, start
from promises.record import NO_ANSWER
from promises.transport import Transport
from promises.workload import Workload
from support.access import make_keys, transport_for
from support.sensor import Site
from support.trial import TIDECP, StartCluster, StartTrial, tidecp


@pytest.fixture
def keys(tmp_path: Path) -> Path:
    return make_keys(tmp_path / "keys")


@pytest.fixture
def secured(start_cluster: StartCluster, keys: Path) -> Cluster:
    return start_cluster(3, "--credentials", keys, transport=transport_for(keys, "admin"))


def test_the_promises_hold_over_tls(secured: Cluster, start_trial: StartTrial) -> None:
    assert all(url.startswith("https://") for url in secured.urls)
    trial = start_trial(secured)
    leader = secured.leader()
    kill([leader])
    trial.await_progress("without the leader")
    leader.wipe()
    leader.start()
    secured.await_repair()
    trial.finish()


@pytest.mark.parametrize("has_authority_key", [True, False])
def test_a_running_cluster_takes_a_renewed_certificate(
    secured: Cluster, keys: Path, tmp_path: Path, has_authority_key: bool
) -> None:
    """Follows docs/access.md. A folder that 0.3.0 made has no ca.key."""
    master = shutil.copytree(keys, tmp_path / "master")
    if not has_authority_key:
        (master / "ca.key").unlink()
    assert ("new authority" not in tidecp("keys", "--dir", master, "--renew")) == has_authority_key
    client = transport_for(keys if has_authority_key else master, "admin")
    secured.transport = client
    for step, name in enumerate(["node.pem"] if has_authority_key else ["ca.pem", "node.pem"]):
        shutil.copy(master / name, keys)
        for number, node in enumerate(secured.nodes):
            kill([node])
            node.start()
            secured.await_repair()
            batch = f"{node.url}/v1/batches/step{step}/{number}"
            assert client.request("PUT", batch, Workload().batch(number)).status in (200, 429)

    url = secured.urls[0]
    assert ssl.get_server_certificate(("127.0.0.1", int(url.split(":")[-1]))) == (master / "node.pem").read_text()
    expires = client.get(f"{url}/v1/cluster").json()["certificate"]["expires"]
    assert round((expires - time.time()) / 86_400) == 820
    assert f"tidecp_certificate_expiry_timestamp_seconds {expires}" in client.get(f"{url}/metrics").body.decode()
    status = tidecp("status", "--url", url, "--ca-file", keys / "ca.pem", "--token-file", keys / "read.token")
    assert time.strftime("lasts until %F", time.gmtime(expires)) in status


def test_a_follower_takes_a_new_authority(start_cluster: StartCluster, keys: Path, tmp_path: Path) -> None:
    """It keeps the old one while its file is gone or empty, as in the middle of a copy."""
    site = Site(start_cluster(1, "--credentials", keys, transport=transport_for(keys, "admin")), tmp_path)
    shutil.copy(keys / "ca.pem", ca_file := tmp_path / "ca.pem")
    site.command += ["--ca-file", str(ca_file), "--token-file", str(keys / "ingest.token")]

    def restart_and_send(port: int) -> None:
        kill(site.cluster.nodes)
        start(site.cluster.nodes)
        site.append(log, site.rows([port]))
        site.await_rows(range(port + 1))

    with site.following(log := site.log("flows.csv", [0])):
        site.await_rows([0])
        ca_file.unlink()
        restart_and_send(1)
        ca_file.touch()
        restart_and_send(2)
        assert "new authority" in tidecp("keys", "--dir", keys, "--renew", "--host", "n2")
        shutil.copy(keys / "ca.pem", ca_file)
        site.cluster.transport = transport_for(keys, "admin")
        restart_and_send(3)


def test_each_token_may_do_only_its_own_work(secured: Cluster, keys: Path, tmp_path: Path) -> None:
    url, body = secured.urls[0], Workload().batch(1)
    requests: list[tuple[str, str, str | None, set[str | None]]] = [
        ("GET", "/healthz", None, {None, "ingest", "read", "admin"}),
        ("PUT", "/v1/batches/p/0", body, {"ingest", "admin"}),
        ("GET", "/v1/cluster", None, {"ingest", "read", "admin"}),
        ("GET", "/v1/versions/latest", None, {"ingest", "read", "admin"}),
        ("GET", "/v1/versions/latest/factors/src?format=csv", None, {"read", "admin"}),
        ("GET", "/v1/versions/latest/findings", None, {"read", "admin"}),
        ("GET", "/v1/findings", None, {"read", "admin"}),
        ("GET", "/v1/hosts/10.0.0.1/cells", None, {"read", "admin"}),
        ("GET", "/v1/known-good", None, {"read", "admin"}),
        ("POST", "/v1/known-good?add=10.0.0.1", None, {"admin"}),
        ("GET", "/metrics", None, {"read", "admin"}),
        ("POST", "/v1/versions/latest/pin?seconds=1", None, {"read", "admin"}),
        ("POST", "/v1/verify", None, {"admin"}),
        ("DELETE", "/v1/cluster/nodes/77", None, {"admin"}),
    ]
    for method, path, content, allowed in requests:
        for role in (None, "ingest", "read", "admin"):
            status = transport_for(keys, role).request(method, url + path, content).status
            if role in allowed:
                assert status not in (NO_ANSWER, 401, 403), (role, path)
            else:
                assert status == (403 if role else 401), (role, path)
    assert Transport("wrong", keys / "ca.pem").get(f"{url}/v1/cluster").status == 401
    assert transport_for(make_keys(tmp_path / "other"), "admin").get(f"{url}/healthz").status == NO_ANSWER
    assert Transport().get(f"{url.replace('https', 'http')}/healthz").status != 200


def test_a_node_with_another_clusters_keys_is_kept_out(
    secured: Cluster, start_trial: StartTrial, tmp_path: Path
) -> None:
    trial = start_trial(secured)
    stranger, other_keys = secured.followers()[0], make_keys(tmp_path / "other")
    kill([stranger])
    stranger.set_flag("--credentials", other_keys)
    stranger.start()
    trial.await_progress("with a stranger in a member's place", batches=40)
    assert transport_for(other_keys, "admin").get(f"{stranger.url}/v1/versions/latest").status == 503
    kill([stranger])
    trial.finish()


def test_a_node_will_not_listen_beyond_loopback_without_credentials(tmp_path: Path) -> None:
    """It runs in a network namespace of its own, so nothing would be exposed even if the guard failed."""
    alone = ["unshare", "--map-root-user", "--net"]
    if subprocess.run([*alone, "true"], check=False).returncode:
        pytest.skip("this machine refuses network namespaces")
    node = [str(TIDECP), "node", "--dir", str(tmp_path), "--host", "0.0.0.0"]
    refused = subprocess.run([*alone, *node], capture_output=True, text=True, timeout=60, check=False)
    assert refused.returncode != 0
    assert "credentials" in refused.stderr
