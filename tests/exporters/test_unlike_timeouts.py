"""A long flow with no flags counts once, although two routers cut it at different times."""

from pathlib import Path

from support.exporter_rows import UNSURE, A, B, T, iso, nfdump
from support.trial import run


def test_a_tunnel_counts_once_though_its_routers_have_unlike_timeouts(tmp_path: Path) -> None:
    def record(router: int, src_port: int, port: int, time: int, **more: object) -> str:
        fields = {"tcp_flags": "...AP.SF", "in_packets": 9, "ip4_router": f"10.9.9.{router + 1}"}
        return nfdump((A, src_port, B, port), T + time, **(fields | more))

    rows = [(it, record(it % 2, 40000 + it, 443, it)) for it in range(1500)]
    for number, start in enumerate(range(600, 800, 10)):
        end = start + 320
        for router, (active, idle) in enumerate([(120, 60), (300, 15)]):
            for at in range(start, end, active):
                last = min(at + active, end)
                text = record(router, 50000 + number, 1194, at, proto=17, tcp_flags="........", last=iso(T + last))
                rows.append((last + idle * (last == end), text))
    (tmp_path / "flows").write_text("".join(f"{row}\n" for _, row in sorted(rows)))
    done = run("ingest", "--dry-run", tmp_path / "flows")
    done.check_returncode()
    ports = [int(line.split(",")[2]) for line in done.stdout.splitlines()[1:]]
    assert (ports.count(1194), ports.count(UNSURE + 1194)) == (20, 0)
