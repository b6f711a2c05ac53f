"""A company's identity provider, which is Debian's Glewlwyd."""

import base64
import json
import re
import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

from promises.nemesis import eventually
from promises.record import Json
from promises.transport import Reply, Transport
from support.company import Authority
from support.receivers import Plant

SCHEMA = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
PAGES = Path("/usr/share/glewlwyd")
CLIENT, SECRET, PASSWORD = "tidecp", "the-clients-secret", "password"
TYPES = {"html": "text/html", "js": "application/javascript", "css": "text/css", "json": "application/json"}
MODULES = {"user": "user", "client": "client", "user_auth_scheme": "scheme", "plugin": "plugin"}


def new_key() -> Json:
    """A private RSA key as a JWK."""
    pem = subprocess.check_output(["openssl", "genpkey", "-quiet", "-algorithm", "RSA"])
    parts = subprocess.check_output(["openssl", "asn1parse", "-strparse", "22"], input=pem).decode()
    numbers = [bytes.fromhex(it) for it in re.findall(r"INTEGER +:(\w+)", parts)[1:]]
    texts = [base64.urlsafe_b64encode(it).decode().rstrip("=") for it in numbers]
    key = dict(zip(("n", "e", "d", "p", "q", "dp", "dq", "qi"), texts, strict=True))
    return key | {"kty": "RSA", "alg": "RS256", "kid": key["n"][:16]}


class IdentityProvider:
    def __init__(self, plant: Plant, authority: Authority) -> None:
        folder, port = plant.folder, plant.port()
        self.url, self.folder, self.ca_file = f"https://127.0.0.1:{port}", folder, authority.file
        self.issuer = f"{self.url}/api/oidc"
        self.transport = Transport(ca_file=authority.file, timeout=60)
        authority.issue(folder / "provider", "IP:127.0.0.1")
        with closing(sqlite3.connect(folder / "provider.db")) as database:
            database.executescript("PRAGMA synchronous = OFF;" + SCHEMA.read_text())
            groups = {"groups": {"multiple": True, "read": True, "write": True}}
            parameters = json.dumps({"use-glewlwyd-connection": True, "data-format": groups})
            database.execute("UPDATE g_user_module_instance SET gumi_parameters = ?", [parameters])
            database.execute("UPDATE g_scope SET gs_password_required = 1, gs_password_max_age = 0")
            database.commit()
        # It serves no file through a link.
        pages = shutil.copytree(PAGES / "webapp", folder / "pages", ignore=shutil.ignore_patterns("config.json"))
        shutil.copy(PAGES / "templates" / "config.json", pages)
        settings = {
            "port": port,
            "bind_address": "127.0.0.1",
            "external_url": self.url,
            "api_prefix": "api",
            "login_url": "login.html",
            "static_files_path": f"{pages}/",
            "log_mode": "console",
            "cookie_secure": 1,
            "admin_scope": "g_admin",
            "profile_scope": "g_profile",
            "use_secure_connection": True,
            "secure_connection_key_file": f"{folder}/provider.key",
            "secure_connection_pem_file": f"{folder}/provider.pem",
        } | {f"{name}_module_path": f"/usr/lib/glewlwyd/{it}" for name, it in MODULES.items()}
        lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        lines.append(f'database = {{type = "sqlite3" path = "{folder}/provider.db"}}')
        types = ",".join(f'{{extension = ".{name}" mime_type = "{it}"}}' for name, it in TYPES.items())
        lines.append(f"static_files_mime_types = ({types})\n")
        self.program = plant.start("provider", "glewlwyd", "-c", plant.file("provider.conf", "\n".join(lines)))
        eventually("the provider", lambda: self.transport.get(f"{self.url}/config").status == 200)
        self.admin = self.log_in("admin")
        self._send(self.admin, "POST", "mod/plugin/", self._plugin())

    def settings(self, **more: object) -> Json:
        """For sign-in.json."""
        return {
            "issuer": self.issuer,
            "client_id": CLIENT,
            "client_secret": SECRET,
            "ca_file": str(self.ca_file),
        } | more

    def register(self, *redirect_uris: str) -> None:
        client = {"client_id": CLIENT, "name": CLIENT, "confidential": True, "password": SECRET, "enabled": True}
        client |= {"redirect_uri": redirect_uris, "authorization_type": ["code"], "scope": []}
        self._send(self.admin, "POST", "client/", client | {"token_endpoint_auth_method": ["client_secret_basic"]})

    def add_user(self, name: str, *groups: str, email: str = "") -> None:
        user = {"username": name, "email": email or f"{name}@example.com", "password": PASSWORD, "enabled": True}
        self._send(self.admin, "POST", "user/", user | {"scope": ["openid"], "groups": groups})
        self._send(self.log_in(name), "PUT", f"auth/grant/{CLIENT}", {"scope": "openid"})

    def log_in(self, name: str) -> Transport:
        reply = self._send(self.transport, "POST", "auth/", {"username": name, "password": PASSWORD})
        return self.transport.with_headers({"Cookie": reply.headers["set-cookie"].split(";")[0]})

    def authorize(self, name: str, url: str) -> str:
        """The query with which it sends that user's browser back."""
        return urlsplit(self.log_in(name).get(f"{url}&g_continue").headers["location"]).query

    def change_key(self) -> None:
        self._send(self.admin, "PUT", "mod/plugin/oidc", self._plugin())
        self._send(self.admin, "PUT", "mod/plugin/oidc/reset", {})

    def _plugin(self) -> Json:
        parameters = {
            "iss": self.issuer,
            "jwks-private": json.dumps({"keys": [new_key()]}),
            "jwks-show": True,
            "access-token-duration": 3600,
            "auth-type-code-enabled": True,
            "pkce-allowed": True,
            "pkce-required": True,
            "allowed-scope": ["openid"],
            "email-claim": "mandatory",
            "claims": [{"name": "groups", "user-property": "groups", "type": "string", "mandatory": True}],
        }
        return {"module": "oidc", "name": "oidc", "display_name": "oidc", "parameters": parameters}

    def _send(self, transport: Transport, method: str, path: str, body: object) -> Reply:
        reply = transport.request(method, f"{self.url}/api/{path}", json.dumps(body), "application/json")
        assert reply.status == 200, (path, reply.text)
        return reply
