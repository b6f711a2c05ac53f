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
from promises.transport import Transport
from support.access import Secured
from support.company import Authority

PSS = ["-sigopt", "rsa_padding_mode:pss", "-sigopt", "rsa_pss_saltlen:digest"]


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class MockProvider(ThreadingHTTPServer):
    """A code is the ID token that it gives. It holds back its answer to the code `stall`."""

    request_queue_size = 64

    def __init__(self, folder: Path) -> None:
        self.authority, self.key = Authority(folder), folder / "signing.key"
        self.authority.issue(folder / "mock", "IP:127.0.0.1")
        subprocess.run(["openssl", "genpkey", "-quiet", "-algorithm", "RSA", "-out", self.key], check=True)
        modulus = subprocess.check_output(["openssl", "rsa", "-in", self.key, "-noout", "-modulus"], text=True)[8:]
        self.stalled: list[str] = []
        self.may_go_on = threading.Event()
        mock = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                metadata = dict.fromkeys(("issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"), mock.url)
                self.reply(metadata | {"keys": [{"kty": "RSA", "e": "AQAB", "n": encoded(bytes.fromhex(modulus))}]})

            def do_POST(self) -> None:
                code = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))["code"]
                if code == "stall":
                    mock.stalled.append(code)
                    mock.may_go_on.wait()
                self.reply({"id_token": code})

            def reply(self, document: Json) -> None:
                self.send_response(200)
                self.send_header("Content-Length", str(len(body := json.dumps(document).encode())))
                self.end_headers()
                self.wfile.write(body)

        super().__init__(("127.0.0.1", 0), Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(folder / "mock.pem", folder / "mock.key")
        self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.url = f"https://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def id_token(self, algorithm: str, **changes: object) -> str:
        claims = {"iss": self.url, "aud": "tidecp", "sub": "ann", "exp": time.time() + 600, "groups": ["north"]}
        text = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": algorithm}, claims | changes))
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

    def sign_in(self, algorithm: str = "RS256", **changes: object) -> tuple[int, Json]:
        def attempt() -> tuple[int, Json] | None:
            tab, nonce = self.begin()
            code = self.provider.id_token(algorithm, **{"nonce": nonce} | changes)
            reply = self.post("/sign-in/finish", **tab, code=code)
            return reply if reply[0] < 500 else None

        return eventually("an answer to a sign-in", attempt)


@pytest.fixture(scope="module")
def visitor(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Visitor]:
    folder = tmp_path_factory.mktemp("mock")
    with clusters_in(folder) as start_cluster, MockProvider(folder) as provider:
        secured = Secured(start_cluster, folder)
        settings = {"issuer": provider.url, "client_id": "tidecp", "ca_file": str(provider.authority.file)}
        groups = {"north": {"role": "read", "sites": ["north"]}}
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


@pytest.mark.xfail(reason="a known issue", raises=AssertionError)
def test_many_addresses_cannot_keep_others_from_signing_in(visitor: Visitor) -> None:
    provider = visitor.provider
    provider.may_go_on.clear()
    provider.stalled.clear()
    strangers = [Visitor(visitor.keys, visitor.node, provider, f"127.0.0.{last}") for last in range(2, 8)]
    tab = visitor.begin()[0]
    with ThreadPoolExecutor(25) as pool:
        try:
            for stranger in strangers * 4:
                pool.submit(stranger.post, "/sign-in/finish", **tab, code="stall")
            eventually("the strangers' calls", lambda: len(provider.stalled) >= 16)
            assert wait([pool.submit(visitor.sign_in)], timeout=3).done
        finally:
            provider.may_go_on.set()
