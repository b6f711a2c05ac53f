"""An analyst's way from an event to a note for the next shift, in Python. test_console.py has it in a browser."""

import sys

from promises.nemesis import eventually
from support.api import latest
from support.queries import TOGETHER
from support.trial import ROOT, StartCluster

sys.path.insert(0, str(ROOT / "python" / "src"))

from support.hunt import EARLY_VICTIM, start_under_attack
from tidecp import Client


def test_leads_from_an_event_to_its_campaign_last_weeks_victims_and_a_note(start_cluster: StartCluster) -> None:
    cluster, event = start_under_attack(start_cluster)
    client, version = Client(cluster.urls[1]), latest(cluster)["version"]
    finding = event["finding"]
    components = client.decompose(findings=True, min_version=version)["components"]
    (campaign,) = (it for it in components if finding["id"] in it["findings"])
    sources = [host for id in campaign["findings"] for host in client.finding(id)["src"]]
    assert sorted(sources) == TOGETHER

    began = finding["first_seen"]
    victims = client.query(src=sources, from_=began - 7 * 86400, to=began - 86400, group_by=["dst"])
    assert victims.rows == [{"dst": EARLY_VICTIM, "count": 5, "cells": 1, "unsure": 0}]
    note = f"It reached {EARLY_VICTIM} last week"
    client.triage(finding["id"], status="confirmed", note=note)

    next_shift = Client(cluster.urls[2])
    eventually("the note", lambda: [it["text"] for it in next_shift.finding(finding["id"])["notes"]] == [note])
