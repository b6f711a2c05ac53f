"""Named tokens, and the audit log."""

import http.client
import itertools
import json
import ssl
from contextlib import closing
from pathlib import Path
from subprocess import CompletedProcess

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from promises.workload import Workload
from support.access import Secured
from support.access import secured as secured
from support.trial import StartCluster, run, tidecp


def test_a_named_token_has_its_role_until_it_is_revoked(secured: Secured) -> None:
    secrets = {role: secured.add(f"{role}@example.org", role) for role in ("read", "ingest", "analyst", "admin")}
    for method, path, body, allowed in [
        ("PUT", "/v1/batches/p/0", Workload().batch(1), {"ingest", "admin"}),
        ("GET", "/v1/known-good", None, {"read", "analyst", "admin"}),
        ("POST", "/v1/known-good?add=192.0.2.1", None, {"analyst", "admin"}),
        ("GET", "/v1/tokens", None, {"admin"}),
        ("GET", "/v1/audit", None, {"admin"}),
        ("POST", "/v1/reinstate-tokens", None, {"admin"}),
    ]:
        for role, secret in secrets.items():
            assert secured.ask(secret, method, path, body).status == (200 if role in allowed else 403), (role, path)
    assert secured.ask(secrets["analyst"], "POST", "/v1/tokens/me?role=admin").status == 403
    assert secured.ask(secrets["read"].replace("read@", "admin@"), "GET", "/v1/whoami").status == 401
    assert secured.ask(secrets["read"], "GET", "/v1/whoami").json() == {"name": "read@example.org", "role": "read"}

    tidecp("tokens", "revoke", "read@example.org", *secured.as_admin)
    secured.await_everywhere(secrets["read"], 401)
    assert secured.states()["read@example.org"] == "revoked"
    renewed = secured.add("read@example.org", "read")
    kill(secured.cluster.nodes)
    stored = b"".join(path.read_bytes() for node in secured.cluster.nodes for path in node.folder.iterdir())
    assert not any(secret.split("~")[1].encode() in stored for secret in (*secrets.values(), renewed))
    start(secured.cluster.nodes)
    secured.await_everywhere(renewed, 200)
    secured.await_everywhere(secrets["read"], 401)


def test_a_bad_request_for_a_token_names_its_cause(secured: Secured, cluster: Cluster) -> None:
    secured.add("ann", "analyst")
    for words, cause in [
        (("add", "ann", "--role", "admin"), "revoke it first"),
        (("add", "bo", "--role", "root"), "read, ingest, analyst, admin"),
        (("add", "admin.token", "--role", "read"), "does not end in .token"),
        (("add", "a~b", "--role", "read"), "a token's name"),
        (("revoke", "anne"), "no token is named"),
    ]:
        done = run("tokens", *words, *secured.as_admin)
        assert (done.returncode, done.stdout) == (1, "")
        assert cause in done.stderr
    assert secured.states() == {"ann": "active"}
    admin = (secured.keys / "admin.token").read_text().strip()
    assert secured.ask(admin, "POST", "/v1/tokens/bo?role=read&sha256=beef").status == 400
    names = (f"/v1/tokens/bo{number}?role=read" for number in itertools.count())  # A lost reply uses one up.
    made: str = eventually("a token", lambda: secured.ask(admin, "POST", next(names)).json().get("token"))
    secured.await_everywhere(made, 200)
    assert "--credentials" in run("tokens", "add", "ann", "--role", "read", "--url", cluster.urls[0]).stderr


def test_a_node_that_is_cut_off_honours_a_named_token_for_reads_only(secured: Secured) -> None:
    secret = secured.add("ann", "admin")
    survivor, *others = secured.cluster.nodes
    kill(others)
    # The request is invalid, so only the check of its token can make it 503.
    eventually("distrust", lambda: "out of touch" in secured.request(secret, survivor, "POST", "/v1/tokens/bo").text)
    assert secured.request(secret, survivor, "GET", "/v1/whoami").status == 200
    kill([survivor])
    start(others)
    secured.await_everywhere(secret, 200)
    tidecp("tokens", "revoke", "ann", *secured.as_admin)
    kill(others)
    survivor.start()
    assert eventually("an answer", lambda: max(secured.request(secret, survivor, "GET", "/v1/whoami").status, 0)) == 503
    start(others)
    secured.await_everywhere(secret, 401)


def test_restored_folders_do_not_undo_a_revocation(secured: Secured) -> None:
    leaver, stayer = secured.add("leaver", "analyst"), secured.add("stayer", "analyst")
    nodes = secured.cluster.nodes
    for node in nodes:
        node.back_up()
    tidecp("tokens", "revoke", "leaver", *secured.as_admin)
    kill(nodes)
    for node in nodes:
        node.restore()
    start(nodes)

    def resume() -> CompletedProcess[str] | None:
        done = run("resume", *secured.as_admin)
        return done if done.returncode == 0 else None

    assert "Named tokens are suspended" in eventually("a resume", resume).stderr
    secured.await_everywhere(leaver, 401)
    assert "suspended" in secured.ask(stayer, "GET", "/v1/whoami").text
    tidecp("tokens", "revoke", "leaver", *secured.as_admin)
    tidecp("tokens", "reinstate", *secured.as_admin)
    secured.await_everywhere(stayer, 200)
    assert secured.states() == {"leaver": "revoked", "stayer": "active"}


def test_the_audit_log_tells_who_changed_or_queried_what(secured: Secured) -> None:
    ann, bo = secured.add("ann", "admin"), secured.add("bo", "read")
    secured.ask(ann, "PUT", "/v1/batches/p/0", Workload().batch(1))
    secured.ask(ann, "POST", "/v1/known-good?add=192.0.2.1", node=1)
    secured.ask(ann, "POST", "/v1/known-good?add=nonsense", b"\xff", node=1)
    secured.ask(bo, "GET", "/v1/hosts/10.0.0.1/cells", node=2)
    secured.ask(bo, "GET", "/v1/cluster")
    secured.ask(bo, "DELETE", "/v1/tokens/ann")
    kill(secured.cluster.nodes)
    start(secured.cluster.nodes)
    secured.await_everywhere(ann, 200)

    def of(name: str) -> set[tuple[int, str, bool]]:
        return {(it["node"], it["target"], "error" in it) for it in secured.audit("--who", name)}

    assert {(node, target) for node, target, _ in of("ann")} == {
        (1, "/v1/known-good?add=192.0.2.1"),
        (1, "/v1/known-good?add=nonsense"),
    }
    assert (1, "/v1/known-good?add=nonsense", True) in of("ann")
    assert of("bo") - {(2, "/v1/hosts/10.0.0.1/cells", True)} == {
        (2, "/v1/hosts/10.0.0.1/cells", False),
        (0, "/v1/tokens/ann", True),
    }
    granted = {target.split("&sha256=")[0] for _, target, _ in of("admin.token")}
    assert granted >= {"/v1/tokens/ann?role=admin", "/v1/tokens/bo?role=read"}

    def in_pages() -> list[Json] | None:
        pages = [secured.ask(ann, "GET", "/v1/audit?limit=2").json()]
        while pages[-1]["next"]:
            pages.append(secured.ask(ann, "GET", f"/v1/audit?limit=2&after={pages[-1]['next']}").json())
        return None if any(it["absent"] for it in pages) else [entry for it in pages for entry in it["entries"]]

    assert eventually("whole pages", in_pages) == secured.audit()
    kill(secured.cluster.nodes[2:])
    eventually("a warning", lambda: "did not answer: 2" in run("audit", *secured.as_admin).stderr)


def test_a_request_whose_body_comes_after_the_revocation_is_refused(secured: Secured) -> None:
    secret = secured.add("ann", "analyst")
    address, body = secured.cluster.urls[0].removeprefix("https://"), b'{"add": "192.0.2.1"}'
    context = ssl.create_default_context(cafile=secured.keys / "ca.pem")
    with closing(http.client.HTTPSConnection(address, context=context)) as held:
        headers = {"Authorization": f"Bearer {secret}", "Content-Length": str(len(body)), "Expect": "100-continue"}
        held.request("POST", "/v1/known-good", headers=headers)
        assert b" 100 " in held.sock.recv(100)
        tidecp("tokens", "revoke", "ann", *secured.as_admin)
        secured.await_everywhere(secret, 401)
        held.send(body)
        assert held.getresponse().status == 401
    assert "192.0.2.1" not in tidecp("known-good", *secured.as_admin)


def test_a_revocation_names_the_nodes_that_may_not_have_it(secured: Secured) -> None:
    secured.add("ann", "read")
    kill(secured.cluster.nodes[2:])
    assert "2] have not confirmed" in tidecp("tokens", "revoke", "ann", *secured.as_admin)
    start(secured.cluster.nodes[2:])
    eventually("all to confirm", lambda: "revoked.\n" in tidecp("tokens", "revoke", "ann", *secured.as_admin))


def test_a_request_that_cannot_be_audited_is_refused_unless_it_is_the_operators(secured: Secured) -> None:
    secret = secured.add("ann", "analyst")
    node = secured.cluster.nodes[2]
    kill([node])
    for path in (node.folder / f"audit-{series}-1" for series in ("changes", "queries")):
        path.unlink(missing_ok=True)
        path.mkdir()  # No file can be opened there.
    node.start()
    secured.await_everywhere(secret, 200)

    def is_refused(path: str) -> bool:
        return "cannot write its audit log" in secured.request(secret, node, "POST", path, "{}").text

    eventually("refusals", lambda: is_refused("/v1/known-good?add=192.0.2.1") and is_refused("/v1/query"))
    assert secured.ask(secret, "GET", "/v1/known-good").json()["entries"] == []
    admin = (secured.keys / "admin.token").read_text().strip()
    assert secured.ask(admin, "DELETE", "/v1/tokens/ann", node=2).status == 200


def test_a_flood_of_queries_fills_no_disk_and_hides_no_other(start_cluster: StartCluster, tmp_path: Path) -> None:
    secured = Secured(start_cluster, tmp_path, "--disk-limit-mb", 64)
    ann, bo = secured.add("ann", "read"), secured.add("bo", "read")
    secured.ask(ann, "GET", "/v1/hosts/10.0.0.1/cells")
    query = json.dumps({"dst": [f"198.18.{i >> 8}.{i & 255}" for i in range(1100)]})
    for _ in range(300):  # Each is logged twice, since there is no version to ask.
        secured.ask(bo, "POST", "/v1/query", query)
    assert sum(path.stat().st_size for path in secured.cluster.nodes[0].folder.glob("audit-*")) < 5 << 20
    assert {it["target"] for it in secured.audit("--who", "ann")} == {"/v1/hosts/10.0.0.1/cells"}
    page = secured.ask((secured.keys / "admin.token").read_text().strip(), "GET", "/v1/audit?limit=1000")
    assert len(page.body) < 2_200_000 < sum(len(it["body"]) for it in secured.audit("--who", "bo"))
