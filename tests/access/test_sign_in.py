"""Signing in through a real identity provider."""

import json
import shutil
import signal
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import parse_qsl

import pytest

from conftest import clusters_in
from promises.nemesis import eventually, kill, start
from promises.record import Json
from promises.transport import Reply
from promises.workload import HEADER
from support.access import Secured, await_findings, port_scan
from support.browser import start_browser, trust
from support.company import CONSOLE, Authority
from support.identity import PASSWORD, IdentityProvider
from support.receivers import Plant
from support.trial import StartCluster, run, tidecp

GROUPS = {
    "operators": {"role": "admin"},
    "north-soc": {"role": "analyst", "sites": ["north"]},
    "south-soc": {"role": "read", "sites": ["south"]},
}


class Company:
    def __init__(self, start_cluster: StartCluster, plant: Plant) -> None:
        self.authority = Authority(plant.folder)
        self.provider = IdentityProvider(plant, self.authority)
        self.secured = Secured(start_cluster, plant.folder)
        self.nodes, self.keys = self.secured.cluster.nodes, self.secured.keys
        self.console = self.nodes[0].url.replace("127.0.0.1", CONSOLE)
        self.provider.register(f"{self.console}/signed-in")
        self.authority.issue(self.keys / "browser", f"DNS:{CONSOLE}")
        self.configure()

    def configure(self, **more: object) -> None:
        settings = self.provider.settings(groups=GROUPS, scopes="openid") | more
        (self.keys / "sign-in.json").write_text(json.dumps(settings))
        self.reload("has reloaded sign-in.json")

    def reload(self, line: str) -> None:
        def counts() -> list[int]:
            return [it.log.read_text().count(line) for it in self.nodes]

        wanted = [it + 1 for it in counts()]
        for node in self.nodes:
            node.signal(signal.SIGHUP)
        eventually(line, lambda: counts() == wanted)

    def post(self, node: int, path: str, **fields: str) -> Reply:
        body = json.dumps(fields | {"redirect_uri": f"{self.console}/signed-in"})
        return self.secured.request("", self.nodes[node], "POST", path, body)

    def begin(self, user: str) -> dict[str, str]:
        """What the tab has when the provider has sent it back."""
        begun = self.post(0, "/sign-in").json()
        back = dict(parse_qsl(self.provider.authorize(user, begun["url"])))
        return {"attempt": begun["attempt"], "state": back["state"], "code": back["code"]}

    def sign_in(self, user: str) -> Reply:
        """Another node finishes it, as behind a balancer. A code is good only once, so a retry begins anew."""

        def attempt() -> Reply | None:
            reply = self.post(1, "/sign-in/finish", **self.begin(user))
            return reply if 200 <= reply.status < 500 else None

        return eventually(f"an answer to {user}", attempt)

    def session(self, user: str) -> str:
        reply = self.sign_in(user)
        assert reply.status == 200, reply.text
        self.secured.await_everywhere(token := reply.json()["token"], 200)
        return str(token)

    def whoami(self, token: str) -> Json:
        return self.secured.ask(token, "GET", "/v1/whoami").json()


@pytest.fixture(scope="module")
def company(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Company]:
    folder = tmp_path_factory.mktemp("company")
    with clusters_in(folder) as start_cluster, ExitStack() as stack:
        yield Company(start_cluster, Plant(folder, stack))


def test_a_session_works_on_every_node_until_it_is_ended(company: Company) -> None:
    secured, name = company.secured, "sso:ann@example.com"
    company.provider.add_user("ann", "staff", "north-soc", "south-soc")
    first, second = company.session("ann"), company.session("ann")
    assert company.whoami(first) | {"until": 0} == {"name": name, "role": "analyst", "sites": ["north"], "until": 0}
    assert secured.ask(first, "GET", "/v1/tokens").status == 403
    assert secured.ask(first, "POST", "/v1/known-good?add=10.0.0.1@south").status == 403
    assert secured.ask(first, "POST", "/v1/known-good?add=10.0.0.1@north").json()["entries"][0]["author"] == name

    assert secured.ask(first, "DELETE", "/v1/session", node=2).status in (200, 401)  # The second is of a retry.
    secured.await_everywhere(first, 401)
    kill(company.nodes)
    start(company.nodes)
    secured.await_everywhere(second, 200)
    assert company.whoami(first)["error"] == "the session has ended"
    assert secured.states()[name] == "active"
    tidecp("tokens", "revoke", name, *secured.as_admin)
    secured.await_everywhere(second, 401)
    third = company.session("ann")
    secured.await_everywhere(second, 401)

    lines = secured.audit("--who", name)
    assert {"/sign-in/finish", "/v1/session", "/v1/known-good?add=10.0.0.1@north"} <= {it["target"] for it in lines}
    assert "north-soc" in next(it["body"] for it in lines if it["target"] == "/sign-in/finish")
    stored = b"".join(it.read_bytes() for it in company.nodes[1].folder.glob("audit-*")).decode()
    assert name in stored
    assert not [it for it in ("attempt", third.split("~")[1]) if it in stored]


def test_a_session_expires(company: Company) -> None:
    company.provider.add_user("bob", "operators")
    lasting = company.session("bob")
    company.configure(session_hours=0.0005)
    brief = company.sign_in("bob").json()["token"]
    company.configure()
    company.secured.await_everywhere(brief, 401)
    assert company.whoami(lasting)["role"] == "admin"


def test_no_matching_group_is_no_access(company: Company) -> None:
    company.provider.add_user("eve", "staff", "Operators")
    company.provider.add_user("fay")
    for user in ("eve", "fay"):
        reply = company.sign_in(user)
        assert (reply.status, "has access to this cluster" in reply.text) == (403, True)
        assert "has access" in company.secured.audit("--who", f"sso:{user}@example.com")[-1]["error"]
        assert f"sso:{user}@example.com" not in company.secured.states()


def test_nobody_takes_the_name_of_another(company: Company) -> None:
    company.provider.add_user("gus", "south-soc")
    company.provider.add_user("hal", "operators", email="gus@example.com")
    token = company.session("gus")
    assert "the name of another account" in company.sign_in("hal").text
    assert company.whoami(token)["role"] == "read"
    assert run("tokens", "add", "sso:hal", "--role", "read", *company.secured.as_admin).returncode == 1


def test_a_code_works_once_and_only_in_its_own_tab(company: Company) -> None:
    company.provider.add_user("ida", "operators")
    own, other = company.begin("ida"), company.begin("ida")
    assert "not begun in this tab" in company.post(0, "/sign-in/finish", **own | {"state": other["state"]}).text
    assert "refused the code" in company.post(0, "/sign-in/finish", **own | {"code": other["code"]}).text
    assert company.post(0, "/sign-in/finish", **own).status not in range(400, 500)
    assert "refused the code" in company.post(2, "/sign-in/finish", **own).text


def test_the_provider_may_change_its_key(company: Company) -> None:
    company.provider.add_user("jon", "operators")
    before = company.session("jon")
    keys = company.provider.transport.get(f"{company.provider.issuer}/jwks").text
    company.provider.change_key()
    assert company.provider.transport.get(f"{company.provider.issuer}/jwks").text != keys
    assert company.whoami(company.session("jon"))["name"] == company.whoami(before)["name"]


def test_wrong_settings_say_why_and_let_nobody_in(company: Company) -> None:
    company.provider.add_user("kim", "operators")
    company.configure(client_secret="wrong")
    assert "client_secret" in company.sign_in("kim").text
    company.configure(ca_file="ca.pem")
    assert "SSL certificate problem" in company.post(0, "/sign-in").text
    company.configure(issuer=f"{company.provider.issuer}/")
    assert "the identity provider's issuer is" in company.post(0, "/sign-in").text
    company.configure()
    (company.keys / "sign-in.json").write_text('{\n"issuer" 1}')
    company.reload("sign-in.json: line 2 is not JSON")
    company.session("kim")
    company.configure()


def test_a_browser_that_trusts_only_the_company_signs_in_and_out(company: Company, tmp_path: Path) -> None:
    programs = [shutil.which(it) or pytest.skip(f"needs {it}") for it in ("chromium", "chromedriver", "certutil")]
    secured, admin = company.secured, (company.keys / "admin.token").read_text().strip()
    for site, source in (("north", "10.1.0.1"), ("south", "10.2.0.1")):
        rows = f"{HEADER}\n{port_scan(source, '10.0.0.2')}"
        assert secured.ask(admin, "PUT", f"/v1/batches/{site}/0?site={site}", rows).status == 200
    await_findings(secured.cluster, 2)
    company.provider.add_user("lea", "north-soc")
    trust(tmp_path, company.authority.file)
    with start_browser(programs[0], programs[1], tmp_path) as tab:
        tab.open(f"{company.console}/signed-in?code=1&state=2&other=3")
        tab.wait_for("dialog[open]", "not begun in this tab")
        tab.open(f"{company.console}/#/findings?kind=port_scan")
        tab.click("#company:not([hidden])")
        tab.wait_for("#username")
        tab.press("#username", "lea")
        tab.enter("#password", PASSWORD)
        tab.click("button[title^='Continue']")
        tab.wait_for("tbody tr", "10.1.0.1")
        assert tab.run("return location.href") == f"{company.console}/#/findings?kind=port_scan"
        assert "10.2.0.1" not in tab.texts("body")[0]
        token = tab.run("return sessionStorage.token")
        assert company.whoami(token)["name"] == "sso:lea@example.com"
        tab.click("#sign-out:not([hidden])")
        tab.wait_for("body:not([hidden]) dialog[open] #company")
        secured.await_everywhere(token, 401)
