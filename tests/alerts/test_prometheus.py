"""The shipped alerting rules and dashboard, as Prometheus evaluates them."""

import json
import re
import subprocess
import time
from functools import partial
from pathlib import Path
from urllib.parse import urlencode

import pytest

from promises.nemesis import eventually
from promises.transport import Transport
from support.access import make_keys, port_scan, transport_for
from support.api import put
from support.receivers import Plant, plant
from support.sensor import Site
from support.trial import ROOT, StartCluster

__all__ = ["plant"]

DASHBOARD = ROOT / "packaging" / "grafana-dashboard.json"
RULES = ROOT / "packaging" / "prometheus-rules.yml"
LAST_BATCH = "tidecp_sensor_last_batch_timestamp_seconds"
SENSOR = LAST_BATCH + '{sensor="edge",'
FAILURES = 'tidecp_http_requests_total{route="/v1/events",status="503",'

# Half an hour of a healthy node, with a sample each minute.
HEALTHY = {
    "up{": "1x30",
    "tidecp_ready{": "1x30",
    "tidecp_staleness_seconds{": "1x30",
    "tidecp_refusing{": "0x30",
    "tidecp_batches_refused_total{": "0x27 5 5 5",
    FAILURES: "0x27 5 5 5",
    SENSOR: "0+60x30",
    'tidecp_unlisted_findings{kind="beacon",': "0x30",
    "tidecp_certificate_expiry_timestamp_seconds{": "9000000x30",
    "tidecp_browser_certificate_expiry_timestamp_seconds{": "2000000x30",
}
GONE = dict.fromkeys(("tidecp_ready{", "tidecp_staleness_seconds{"), "1x5 stale") | {"up{": "1x5 0x24"}

# How two nodes differ from that, and the alerts that then fire.
CASES: list[tuple[dict[str, str], dict[str, str], str]] = [
    ({}, {}, ""),
    ({SENSOR: "0x30", "tidecp_staleness_seconds{": "900x30"}, {}, ""),
    (GONE, {}, "NodeDown"),
    (GONE, GONE, "NodeDown Unavailable"),
    ({"tidecp_ready{": "0x30"}, {}, "NodeNotReady"),
    ({"tidecp_staleness_seconds{": "0+60x30"}, {"tidecp_staleness_seconds{": "0+60x30"}, "Stale"),
    ({"tidecp_unreadable_bytes{": "1x30"}, {}, "Unreadable"),
    ({"tidecp_refusing{": "1x30"}, {}, "Refusing"),
    ({"tidecp_batches_refused_total{": "0+1x30"}, {}, "Refusing"),
    ({FAILURES: "0+1x30"}, {}, "RequestsFailing"),
    ({SENSOR: "0+60x5 stale"}, {SENSOR: "0x5 stale"}, "SensorSilent"),
    ({'tidecp_unlisted_findings{kind="beacon",': "7x30"}, {}, "FindingsUnlisted"),
    ({"tidecp_certificate_expiry_timestamp_seconds{": "7000000x30"}, {}, "CertificateExpiring"),
    ({"tidecp_browser_certificate_expiry_timestamp_seconds{": "1000000x30"}, {}, "BrowserCertificateExpiring"),
]


@pytest.mark.parametrize(("first", "second", "alerts"), CASES)
def test_a_fault_fires_just_its_alerts(
    tmp_path: Path, first: dict[str, str], second: dict[str, str], alerts: str
) -> None:
    series = [{"series": 'up{job="another",instance="x"}', "values": "0x30"}]
    for node, changes in enumerate((first, second)):
        series += [
            {"series": f'{name}job="j",instance="n{node}"}}', "values": it} for name, it in (HEALTHY | changes).items()
        ]
    firing = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "30m",
        "exp_samples": [{"labels": f'{{alertname="Tidecp{name}"}}', "value": 1} for name in alerts.split()],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
    (file := tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", file], check=True)


def test_a_node_has_the_rules_metrics_and_knows_when_each_sensor_last_sent(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    site = Site(start_cluster(1, rank=2), tmp_path)
    url, transport = site.cluster.urls[0], site.cluster.transport
    began = time.time()
    site.ingest(site.log("a.csv", [1]), site.log("b.csv", [2]), "--sensor", "edge", "--site", "north")
    assert transport.request("PUT", f"{url}/v1/batches/a%22b/0", site.log("c.csv", [3]).read_bytes()).status == 200
    assert transport.request("PUT", f"{url}/v1/batches/empty/0", site.log("d.csv").read_bytes()).status == 200
    text = transport.get(f"{url}/metrics").text
    sensors = dict(re.findall(rf"^{LAST_BATCH}{{(.*)}} (.+)$", text, re.MULTILINE))
    assert set(sensors) == {'sensor="edge",site="north"', r'sensor="a\"b",site=""'}
    assert all(int(began) <= float(it) <= time.time() for it in sensors.values())
    absent = {name for name in re.findall(r"tidecp_\w+", RULES.read_text()) if f"\n{name}" not in text}
    # This cluster has no certificates.
    assert absent == {f"tidecp_{it}certificate_expiry_timestamp_seconds" for it in ("", "browser_")}


def test_each_query_of_the_dashboard_gives_data(start_cluster: StartCluster, plant: Plant, tmp_path: Path) -> None:
    keys = make_keys(tmp_path / "keys")
    cluster = start_cluster(1, "--credentials", keys, transport=transport_for(keys, "admin"))
    put(cluster, "p/0", port_scan("10.0.0.1", "10.0.0.2"))
    job = {
        "job_name": "j",
        "scheme": "https",
        "tls_config": {"ca_file": str(keys / "ca.pem")},
        "authorization": {"credentials_file": str(keys / "read.token")},
        "static_configs": [{"targets": [cluster.urls[0].removeprefix("https://")]}],
    }
    settings = plant.file("prometheus.yml", json.dumps({"global": {"scrape_interval": "2s"}, "scrape_configs": [job]}))
    address = f"127.0.0.1:{plant.port()}"
    flags = f"--config.file={settings}", f"--storage.tsdb.path={tmp_path}/series", f"--web.listen-address={address}"
    plant.start("prometheus", "prometheus", *flags)

    def gives_data(query: str) -> bool:
        cluster.transport.get(f"{cluster.urls[0]}/v1/whoami")
        query = query.replace("$job", "j").replace("$__rate_interval", "5m")
        reply = Transport().get(f"http://{address}/api/v1/query?{urlencode({'query': query})}")
        assert reply.status not in (400, 422), reply.text
        return reply.status == 200 and bool(reply.json()["data"]["result"])

    queries = [it["expr"] for panel in json.loads(DASHBOARD.read_text())["panels"] for it in panel["targets"]]
    assert len(queries) > 20
    for query in queries + re.findall(r"tidecp_\w+", DASHBOARD.read_text()):
        eventually(query, partial(gives_data, query))
