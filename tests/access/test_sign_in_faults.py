"""Signing in through a provider that is wrong or slow."""

import base64
import http.client
import json
import signal
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import pytest

from conftest import clusters_in
from promises.nemesis import Node, eventually
from promises.record import Json
from promises.transport import Reply, Transport
from support.access import Secured
from support.company import Authority

PSS = ["-sigopt", "rsa_padding_mode:pss", "-sigopt", "rsa_pss_saltlen:digest"]


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class MockProvider(ThreadingHTTPServer):
    """A code is the ID token that it gives. It holds back its answer to the code `stall`.

    As Okta does, it refuses a client that is named twice. The user info has only the subject, with `info_status`.
    """

    request_queue_size = 256

    def __init__(self, folder: Path) -> None:
        self.authority, self.key = Authority(folder), folder / "signing.key"
        self.authority.issue(folder / "mock", "IP:127.0.0.1")
        subprocess.run(["openssl", "genpkey", "-quiet", "-algorithm", "RSA", "-out", self.key], check=True)
        modulus = subprocess.check_output(["openssl", "rsa", "-in", self.key, "-noout", "-modulus"], text=True)[8:]
        self.stalled: list[str] = []
        self.may_go_on = threading.Event()
        self.info_status = 200
        mock = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                if self.path == "/info":
                    self.reply({"sub": self.headers["Authorization"].removeprefix("Bearer ")}, mock.info_status)
                    return
                metadata = dict.fromkeys(("issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"), mock.url)
                metadata["userinfo_endpoint"] = f"{mock.url}/info"
                self.reply(metadata | {"keys": [{"kty": "RSA", "e": "AQAB", "n": encoded(bytes.fromhex(modulus))}]})

            def do_POST(self) -> None:
                form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
                if ("client_id" in form) == ("Authorization" in self.headers) or form["code"] == "used":
                    self.reply({"error": "invalid_request", "error_description": "Not like that."}, 400)
                elif (code := form["code"]) == "stall":
                    mock.stalled.append(code)
                    mock.may_go_on.wait()
                else:
                    claims = json.loads(base64.urlsafe_b64decode(code.split(".")[1] + "=="))
                    self.reply({"id_token": code, "access_token": claims["sub"]})

            def reply(self, document: Json, status: int = 200) -> None:
                self.send_response(status)
                self.send_header("Content-Length", str(len(body := json.dumps(document).encode())))
                self.end_headers()
                self.wfile.write(body)

        super().__init__(("127.0.0.1", 0), Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(folder / "mock.pem", folder / "mock.key")
        self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.url = f"https://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def id_token(self, algorithm: str, header: object = (), **changes: object) -> str:
        """A claim that is changed to None is left out."""
        claims = {"iss": self.url, "aud": "tidecp", "sub": "ann", "exp": time.time() + 600, "groups": ["north"]}
        claims = {name: it for name, it in (claims | changes).items() if it is not None}
        heading = {"alg": algorithm, **(header if isinstance(header, dict) else {})}
        text = ".".join(encoded(json.dumps(it).encode()) for it in (heading, claims))
        sign = ["openssl", "dgst", f"-sha{algorithm[2:]}", "-sign", str(self.key), *PSS * (algorithm[0] == "P")]
        return f"{text}.{encoded(subprocess.check_output(sign, input=text.encode()))}"


class Visitor:
    def __init__(self, keys: Path, node: Node, provider: MockProvider, address: str = "127.0.0.1") -> None:
        self.keys, self.node, self.provider, self.address = keys, node, provider, address

    def post(self, path: str, **fields: str) -> tuple[int, Json]:
        context = ssl.create_default_context(cafile=self.keys / "ca.pem")
        host = urlsplit(self.node.url).netloc
        with closing(http.client.HTTPSConnection(host, context=context, source_address=(self.address, 0))) as link:
            link.request("POST", path, json.dumps(fields | {"redirect_uri": f"{self.node.url}/signed-in"}))
            reply = link.getresponse()
            return reply.status, json.load(reply)

    def begin(self) -> tuple[dict[str, str], str]:
        """What the tab sends back with the code, and the nonce."""
        begun = self.post("/sign-in")[1]
        query = dict(parse_qsl(urlsplit(begun["url"]).query))
        return {"attempt": begun["attempt"], "state": query["state"]}, query["nonce"]

    def try_once(self, algorithm: str = "RS256", **changes: object) -> tuple[int, Json]:
        tab, nonce = self.begin()
        return self.post("/sign-in/finish", **tab, code=self.provider.id_token(algorithm, **{"nonce": nonce} | changes))

    def sign_in(self, algorithm: str = "RS256", **changes: object) -> tuple[int, Json]:
        def attempt() -> tuple[int, Json] | None:
            reply = self.try_once(algorithm, **changes)
            return reply if reply[0] < 500 else None

        return eventually("an answer to a sign-in", attempt)

    def ask(self, token: str, path: str) -> Reply:
        return Transport(token, self.keys / "ca.pem").get(self.node.url + path)

    def audited(self, who: str) -> list[Json]:
        lines = self.ask((self.keys / "admin.token").read_text().strip(), f"/v1/audit?who={who}").json()["entries"]
        return [it for it in lines if it["target"] == "/sign-in/finish"]


@pytest.fixture(scope="module")
def visitor(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Visitor]:
    folder = tmp_path_factory.mktemp("mock")
    with clusters_in(folder) as start_cluster, MockProvider(folder) as provider:
        secured = Secured(start_cluster, folder)
        settings = {"issuer": provider.url, "client_id": "tidecp", "ca_file": str(provider.authority.file)}
        settings["client_secret"] = "hunter2"
        groups: Json = {it: {"role": "read", "sites": [f"{it}{i}" for i in range(60)]} for it in ("eu", "us")}
        groups |= {"north": {"role": "read", "sites": ["north"]}, "operators": {"role": "admin"}}
        (secured.keys / "sign-in.json").write_text(json.dumps(settings | {"groups": groups}))
        node = secured.cluster.nodes[0]
        node.signal(signal.SIGHUP)
        eventually("the reload", lambda: "has reloaded sign-in.json" in node.log.read_text())
        yield Visitor(secured.keys, node, provider)
        provider.shutdown()


@pytest.mark.parametrize("algorithm", ["RS256", "RS512", "PS256", "PS384"])
def test_each_signature_of_rsa_is_taken(visitor: Visitor, algorithm: str) -> None:
    status, reply = visitor.sign_in(algorithm)
    assert status == 200, reply


def test_a_token_that_is_not_for_this_sign_in_is_refused(visitor: Visitor) -> None:
    faults: list[tuple[Json, str]] = [
        ({"exp": time.time() - 600}, "has expired"),
        ({"nonce": visitor.begin()[1]}, "is of another sign-in"),
        ({"aud": "other"}, "is for another client"),
        ({"iss": "https://127.0.0.1"}, "is of another issuer"),
        ({"header": {"crit": ["b64"]}}, "has crit"),
        ({"algorithm": "HS256"}, "none of the provider's keys"),
        ({"algorithm": "ES256"}, "none of the provider's keys"),
    ]
    for changes, cause in faults:
        status, reply = visitor.sign_in(**changes)
        assert (status, cause in reply["error"]) == (400, True), changes


@pytest.mark.parametrize(("name", "groups", "status"), [("bob", [], 403), ("robert", ["north"], 200)])
def test_a_refusal_or_a_new_name_ends_the_old_sessions(
    visitor: Visitor, name: str, groups: list[str], status: int
) -> None:
    def standing(reply: tuple[int, Json]) -> int:
        return Transport(reply[1]["token"], visitor.keys / "ca.pem").get(f"{visitor.node.url}/v1/whoami").status

    old = visitor.sign_in(sub="b", preferred_username="bob")
    assert visitor.sign_in(sub="another", preferred_username="bob", groups=groups)[0] == 403
    assert standing(old) == 200
    assert visitor.sign_in(sub="b", preferred_username=name, groups=groups)[0] == status
    assert standing(old) == 401


@pytest.mark.parametrize(
    ("claims", "info_status", "cause"),
    [
        ({"groups": ["eu", "us"]}, 200, "too many sites"),
        ({"groups": None}, 200, "none of the 0 groups"),
        ({"groups": None}, 401, "the user info got HTTP 401"),
        ({"groups": None}, 403, "the user info got HTTP 403"),
        ({"groups": None, "_claim_names": {"groups": "src1"}}, 200, "they are too many"),
        ({"groups": None, "hasgroups": True}, 401, "they are too many"),
    ],
)
def test_a_former_admin_keeps_no_session(visitor: Visitor, claims: Json, info_status: int, cause: str) -> None:
    token = visitor.sign_in(sub="dan", groups={"operators": {"123": "example.com"}})[1]["token"]
    assert visitor.ask(token, "/v1/tokens").status == 200
    visitor.provider.info_status = info_status
    status, reply = visitor.try_once(sub="dan", **claims)
    assert (status, cause in reply["error"]) == (403, True), reply
    assert visitor.ask(token, "/v1/whoami").status == 401
    assert cause in visitor.audited("sso:dan")[-1]["error"]


def test_an_outage_of_the_user_info_ends_no_session_and_is_audited(visitor: Visitor) -> None:
    token = visitor.sign_in(sub="eve")[1]["token"]
    visitor.provider.info_status = 502
    assert visitor.try_once(sub="eve", groups=None)[0] == 503
    assert visitor.ask(token, "/v1/whoami").status == 200
    assert "HTTP 502" in visitor.audited("sso:eve")[-1]["error"]


def test_nobody_writes_audit_lines_under_the_name_of_another(visitor: Visitor) -> None:
    assert [visitor.sign_in(sub=it, preferred_username="fay")[0] for it in ("f", "g")] == [200, 403]
    assert [json.loads(it["body"])["subject"] for it in visitor.audited("sso:fay")] == ["f"]


def test_the_providers_own_words_explain_a_refused_code(visitor: Visitor) -> None:
    assert "Not like that." in visitor.post("/sign-in/finish", **visitor.begin()[0], code="used")[1]["error"]


def test_one_address_cannot_keep_others_from_signing_in(visitor: Visitor) -> None:
    provider = visitor.provider
    stranger = Visitor(visitor.keys, visitor.node, provider, "127.0.0.2")
    tab = stranger.begin()[0]
    with ThreadPoolExecutor(24) as pool:
        try:
            calls = [pool.submit(stranger.post, "/sign-in/finish", **tab, code="stall") for _ in range(24)]
            eventually("the stranger's calls", lambda: len(provider.stalled) >= 4)
            assert [visitor.sign_in()[0] for _ in range(3)] == [200] * 3
            assert len(provider.stalled) <= 4 + sum(it.done() for it in calls)
        finally:
            provider.may_go_on.set()
    assert stranger.sign_in()[0] == 200


@pytest.mark.parametrize(("addresses", "each"), [(6, 4), (100, 1)])
def test_many_addresses_cannot_keep_others_from_signing_in(visitor: Visitor, addresses: int, each: int) -> None:
    provider = visitor.provider
    # The usual address has failed before, which counts against it only beside strangers who have not.
    visitor = visitor if each > 1 else Visitor(visitor.keys, visitor.node, provider, "127.0.1.200")
    provider.may_go_on.clear()
    provider.stalled.clear()
    strangers = [Visitor(visitor.keys, visitor.node, provider, f"127.0.{each}.{last + 1}") for last in range(addresses)]
    tab = visitor.begin()[0]
    with ThreadPoolExecutor(addresses * each + 1) as pool:
        try:
            for stranger in strangers * each:
                pool.submit(stranger.post, "/sign-in/finish", **tab, code="stall")
            eventually("the strangers' calls", lambda: len(provider.stalled) >= 16)
            assert wait([signed_in := pool.submit(visitor.sign_in)], timeout=3 if each > 1 else 8).done
            assert signed_in.result()[0] == 200
        finally:
            provider.may_go_on.set()
