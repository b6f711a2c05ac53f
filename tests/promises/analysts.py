"""Plays the people who use a cluster: they query it, triage its findings, and are given tokens."""

import itertools
import json
import random
import threading
from collections.abc import Callable

from .client import RETRY_SECONDS, Client
from .record import MODES, RECIPE, Json
from .workload import FIRST_HOUR

PAGES = 4
NOTES = 5  # On one finding at a time.
CENSUS: Json = {"from": FIRST_HOUR, "group_by": ["hour"], "limit": 10_000}
HARMLESS_CHANGE = "/known-good?remove=198.51.100.7"


def query(client: Client, request: Json, choose_node: Callable[[], str]) -> int | None:
    """Reads the first pages, each through any node. Returns their version."""
    page = first = client.exchange(choose_node(), "POST", "/query", request)
    for _ in range(PAGES - 1):
        if after := page.reply.get("next"):
            page = client.exchange(choose_node(), "POST", "/query", request | {"after": after})
    return first.reply.get("version")


def _some_rows(body: str) -> list[list[str]]:
    if body.startswith(RECIPE):
        from . import bulk  # Imported late, so that other loads need no NumPy.

        return bulk.first_rows(body, 50)
    return [line.split(",") for line in body.splitlines()[1:]]


class Analysts:
    """Its `tasks` run on the recorder's threads, until `stop` is set."""

    def __init__(self, client: Client, now: Callable[[], int], pause: float, stop: threading.Event) -> None:
        """`now` gives the stream's time, in epoch seconds. `pause` lies between two queries."""
        self._client = client
        self._now = now
        self._pause = pause
        self._stop = stop

    def tasks(self) -> list[Callable[[], None]]:
        return [self._hunt, self._triage, self._hand_out_tokens]

    def _hunt(self) -> None:
        client = self._client
        while not self._stop.wait(self._pause):
            request, choice = self._filter(), random.random()
            if choice < 0.2 or not request:
                version = query(client, CENSUS, client.good_node)
            elif choice < 0.3:
                hour = self._some_hour()
                request = {"from": hour, "to": hour + 3600, "group_by": ["port"], "limit": 500}
                version = query(client, request, client.good_node)
            elif choice < 0.35:
                fitted = client.exchange(client.good_node(), "POST", "/decompose", request | {"rank": 2, "top": 1})
                version = fitted.reply.get("version")
            else:
                request["group_by"] = random.sample(MODES, random.choice((0, 1, 2, 4, 4)))
                request |= {"limit": random.choice((3, 100)), "order_by": random.choice(("labels", "count", "cells"))}
                version = query(client, request, random.choice((client.good_node,) * 5 + (client.any_node,)))
            if version:
                client.read(client.good_node(), version=version)

    def _some_hour(self) -> int:
        return max(FIRST_HOUR, self._now() - 3600 * int(random.expovariate(0.1)))

    def _filter(self) -> Json:
        """It names hosts of a recent batch. It is empty if that has none."""
        record = self._client.record
        puts = [put for put in record.puts[-2000:] if put.status == 200]
        if not puts or not (rows := _some_rows(record.texts[random.choice(puts).body])):
            return {}
        rows = random.choices(rows, k=random.choice((1, 1, 10)))
        modes = random.choice(((0,), (1,), (1,), (0, 1), (1, 2)))
        request: Json = {MODES[mode]: [row[mode] for row in rows] for mode in modes}
        hosts = request[MODES[modes[0]]]
        if random.random() < 0.3 and hosts[0].replace(".", "").isdigit():
            prefix, _, last = hosts[0].rpartition(".")
            hosts.append(f"{prefix}.{int(last) & ~7}/29")
        if random.random() < 0.7:
            request["from"] = random.choice((FIRST_HOUR, self._some_hour()))
            if random.random() < 0.3:
                request["to"] = max(request["from"], self._some_hour()) + 3600
        return request

    def _triage(self) -> None:
        """Each change names a new owner and adds that name as a note. It is sent until its outcome is known."""
        client, names = self._client, (f"analyst-{number}" for number in itertools.count())
        taken: list[str] = []
        while not self._stop.wait(1):
            _, text = client.read(client.good_node(), "/findings")
            if not text or not (findings := json.loads(text)["findings"]):
                continue
            taken.append(f"/findings/{max(it['id'] for it in findings)}")
            for name in itertools.islice(names, NOTES):
                while not self._stop.wait(RETRY_SECONDS):
                    change = client.exchange(client.good_node(), "PATCH", taken[-1], {"owner": name, "note": name})
                    if change.status in (200, 404, 410):
                        break
                client.exchange(client.any_node(), "GET", random.choice(taken[-8:]))

    def _hand_out_tokens(self) -> None:
        """Makes a token each second, revokes every other one, and tries them all on any node."""
        client, secrets = self._client, {}
        for number in itertools.count():
            name = f"person-{number}"
            made = client.exchange(client.good_node(), "POST", f"/tokens/{name}?role=analyst")
            if self._stop.wait(1) or 400 <= made.status < 429:  # A cluster without credentials has no tokens.
                return
            if made.status == 200:
                secrets[name] = made.reply.pop("token")
                if number % 2:
                    client.exchange(client.good_node(), "DELETE", f"/tokens/{name}")
            for secret in random.sample(list(secrets.values())[-30:], min(3, len(secrets))):
                method, path = random.choice((("GET", "/whoami"), ("POST", HARMLESS_CHANGE)))
                client.exchange(client.any_node(), method, path, token=secret)
