"""The checker must accept a true history, and catch each way of doctoring it. No cluster runs here."""

import json
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from promises.checker import ANALYST_CHECKS, SENSOR_CHECKS, check
from promises.findings import finding_ids_last
from promises.history import History
from promises.model import PROMISED_RATIO, refit_version
from promises.record import (
    FULL_DISKS,
    MODES,
    NO_ANSWER,
    NO_LONGER_ALONE,
    Fault,
    Put,
    Read,
    Record,
    Settings,
    digest,
    factor_part,
)
from promises.refit import REFITTERS, NonnegativeRefitter, Refitter
from promises.tensor import Entries, Factors, Floats, Tensor, address_of
from promises.workload import FIRST_HOUR, Workload

SETTINGS = Settings(rank=6, factors="nonnegative")
BODIES = [Workload(batch_entries=1500).batch(number) for number in range(4)]
ENTRIES = Entries([(seq + 1, body) for seq, body in enumerate(BODIES[:3])], SETTINGS)
X = ENTRIES.tensor(3)
GOOD_MODEL = NonnegativeRefitter(X).seeded(SETTINGS.rank)[0]
NEGATIVE_WEIGHT = {"id": 0, "born": 4, "weight": -1}


def put(record: Record, start: float, status: int, seq: int, body: str | None = None, **changes: Any) -> None:
    ack = {"producer": "p", "seq": seq, "entries": 1500, "version": seq + 1, "outside_window": 0, "ahead_of_clock": 0}
    reply = ack if status == 200 else {"error": "line 2"}
    event = Put("a", start, start + 0.1, status, "p", seq, record.keep(body or BODIES[seq]), start, None, reply, True)
    record.puts.append(replace(event, **changes))


def read(record: Record, start: float, version: int, content: dict[str, Any] | None = None, **changes: Any) -> None:
    """Reads a version's true document, but for `content`."""
    document = {"covers": {"p": [[0, min(version, 3) - 1]]}, "nonzeros": ENTRIES.nonzeros(version, None)}
    document["cell_digest"] = f"{ENTRIES.digests({version: 0})[version]:016x}"
    key = record.keep(json.dumps(document | (content or {})))
    event = Read("b", start, start + 0.1, 200, version=version, staleness=60, batches_behind=3, content=key)
    record.reads.append(replace(event, **changes))


def fail(record: Record, start: float, status: int, **changes: Any) -> None:
    record.reads.append(Read("b", start, start + 0.1, status, **changes))


def publish(record: Record, model: Factors, x: Tensor = X, fit_error: float = 0) -> None:
    """Version 4, which has the cells of version 3, with its factors."""
    components = [{"id": number, "weight": 1, "born": 4} for number in range(len(model[0]))]
    read(record, 50, 4, {"components": components, "fit": Refitter(x).fit(model) + fit_error})
    for mode, labels, factor in zip(MODES, x.labels, model, strict=True):
        rows = [",".join([label, *map(str, row)]) for label, row in zip(labels, factor.T.tolist(), strict=True)]
        read(record, 51, 4, part=factor_part(mode), asked=4)
        record.reads[-1] = replace(record.reads[-1], content=record.keep("\n".join([mode, *rows])))


def read_component(record: Record, ranks: tuple[int, int], scale: float = 1, identity: int = 0) -> None:
    """Asks for the two strongest labels of version 4's first component, and gets those of these ranks."""
    top = {}
    for mode, labels, factor in zip(MODES, X.labels, GOOD_MODEL, strict=True):
        order = np.argsort(-abs(factor[0]))
        top[mode] = [
            {"label": labels[i], "value": scale * factor[0, i]} for i in order[[r % len(order) for r in ranks]]
        ]
    read(record, 52, 4, {"id": identity, "top": top}, part="/components/0?top=2", asked=4)


def read_findings(record: Record, *versions: dict[int, tuple[str, int]], pace: int = 0) -> None:
    """From version 2 on, each one's ids with their sources and births. Each version's bin is `pace` later."""
    for version, listed in enumerate(versions, 2):
        times = {"hours": [pace * version], "first_seen": pace * version, "last_seen": pace * version}
        findings = [
            {"id": i, "kind": "port_scan", "src": [src], "born": born} | times for i, (src, born) in listed.items()
        ]
        read(record, 40, version, {"findings": findings, "next": None}, part="/findings", asked=version)


def read_host(
    record: Record, batches: int = 3, cells: slice = slice(None), limit: int | None = None, version: int = 3
) -> None:
    """With that version, the busiest source's cells in that many batches."""
    rows = [[*line.split(","), "1"] for body in BODIES[:batches] for line in body.splitlines()[1:]]
    source = Counter(row[0] for row in rows[:1500]).most_common(1)[0][0]
    counts: Counter[tuple[int, int, str]] = Counter()
    for src, dst, port, _, count, *_ in rows:
        counts[address_of(dst), int(port), dst] += int(count) * (src == source)
    page = [{"dst": d, "port": p, "hour": FIRST_HOUR, "count": n} for (_, p, d), n in sorted((+counts).items())][:limit]
    last = f"{page[-1]['dst']},{page[-1]['port']},{FIRST_HOUR}" if limit else None
    read(record, 28, version, {"cells": page[cells], "next": last}, part=f"/hosts/{source}/cells")


def true_history() -> Record:
    """Batch n is acknowledged at 10n + 0.1 s, and version n + 1 is read 5 s later. Batch 3 is refused."""
    record = Record(SETTINGS)
    fail(record, -1, 404)
    for seq in range(3):
        put(record, 10 * seq, 200, seq)
        read(record, 10 * seq + 5, seq + 1)
    read(record, 21, 2)
    read(record, 26, 3, pin_seconds=20)
    put(record, 30, 429, 3)
    record.notes = [(29, "cut off a"), (30.5, "healing"), (60, "cut off a,b")]
    return record


def test_a_true_history_passes_every_check(tmp_path: Path) -> None:
    record = true_history()
    put(record, 31, 200, 0)
    put(record, 32, 409, 0, BODIES[1])
    put(record, 33, 400, 3, "broken", malformed_line=2)
    read(record, 34, 2, min_version=2)
    read(record, 35, 3, asked=3)
    fail(record, 47, 410, asked=3)
    publish(record, GOOD_MODEL)
    fail(record, 52, 404, asked=4, part="/rows/port/65535")
    read_component(record, (0, 1))
    read_findings(record, {1: ("a", 1), 2: ("b", 2)}, {1: ("a", 1), 3: ("c", 3)})
    read_host(record)
    read_host(record, limit=5)
    record.save(tmp_path / "record.gz")
    report = check(Record.load(tmp_path / "record.gz"), refits=1)
    assert report.violations == {}
    elsewhere = {"queries_are_exact", "outside_history_is_true"} | {
        it.__name__ for it in SENSOR_CHECKS + ANALYST_CHECKS
    }
    assert {name for name, cases in report.cases.items() if not cases} <= elsewhere
    assert report.freshness == pytest.approx([5.1] * 3)


def late_inclusion(record: Record) -> None:
    """Version 4 comes after the acknowledgement and lacks the batch, as the acknowledgement itself admits."""
    put(record, 40, 200, 3, reply={"producer": "p", "seq": 3, "entries": 1500, "version": 5})
    read(record, 41, 3)
    read(record, 42, 4)
    read(record, 43, 5, {"covers": {"p": [[0, 3]]}})


def covered_too_early(record: Record) -> None:
    read(record, 40, 4, {"covers": {"p": [[0, 3]]}})
    put(record, 41, NO_ANSWER, 3)


def model_of(bodies: list[str]) -> Callable[[Record], None]:
    """The cluster claims the right coverage, but fits and measures other cells."""
    x = Entries([(1, body) for body in bodies], SETTINGS).tensor(1)
    return lambda record: publish(record, Refitter(x).seeded(SETTINGS.rank)[0], x)


def wrong_labels(ranks: tuple[int, int], scale: float = 1, identity: int = 0) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        publish(record, GOOD_MODEL)
        read_component(record, ranks, scale, identity)

    return doctor


def wrong_row(status: int) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        publish(record, GOOD_MODEL)
        read(record, 52, 4, {"values": [2] * 6}, part=f"/rows/port/{X.labels[2][0]}", asked=4, status=status)

    return doctor


def other_factor_bytes(record: Record) -> None:
    for node in "ab":
        record.reads.append(
            Read(node, 40, 41, 200, factor_part("src"), 3, version=3, staleness=0, content=digest(node))
        )


def missing_component(record: Record) -> None:
    publish(record, [factor[1:] for factor in GOOD_MODEL])


def counted_twice(record: Record) -> None:
    doubled = Entries([(1, body) for body in [*BODIES[:3], BODIES[0]]], SETTINGS)
    read(record, 40, 4, {"cell_digest": f"{doubled.digests({1: 0})[1]:016x}"})


def components_of(*versions: dict[int, int]) -> Callable[[Record], None]:
    """From version 4 on, each one's ids with their births."""

    def doctor(record: Record) -> None:
        for version, births in enumerate(versions, 4):
            components = [{"id": i, "born": v, "weight": 1} for i, v in births.items()]
            read(record, 10 * version, version, {"components": components})

    return doctor


DOCTORED: list[tuple[str, Callable[[Record], None]]] = [
    ("acknowledged_means_included", late_inclusion),
    ("acknowledged_is_published", lambda r: put(r, 40, 200, 3)),
    ("acknowledgement_is_true", lambda r: r.puts[2].reply.update(version=2)),
    ("acknowledgement_is_true", lambda r: r.puts[1].reply.update(version=3)),
    ("acknowledgement_is_true", lambda r: r.puts[1].reply.update(entries=1499)),
    ("acknowledgement_is_true", lambda r: put(r, 40, 200, 0, reply=r.puts[0].reply | {"version": 3})),
    ("coverage_only_grows", lambda r: read(r, 40, 4, {"covers": {"p": [[0, 0], [2, 2]]}})),
    ("coverage_only_grows", lambda r: read(r, 40, 4, {"covers": {}})),
    ("coverage_names_only_what_was_sent", lambda r: read(r, 40, 4, {"covers": {"p": [[0, 3]]}})),
    ("coverage_names_only_what_was_sent", lambda r: read(r, 40, 4, {"covers": {"p": [[0, 2], [9, 9]]}})),
    ("coverage_names_only_what_was_sent", covered_too_early),
    ("one_content_per_id", lambda r: put(r, 40, 200, 0, BODIES[1])),
    ("one_content_per_id", lambda r: put(r, 40, 409, 0)),
    ("one_content_per_id", lambda r: put(r, 40, 409, 3, BODIES[0])),
    ("malformed_batches_get_400", lambda r: put(r, 40, 500, 3, "broken", malformed_line=2)),
    ("malformed_batches_get_400", lambda r: put(r, 40, 400, 3, "broken", malformed_line=7)),
    ("malformed_batches_get_400", lambda r: put(r, 40, 400, 3)),
    ("refusals_are_explicit", lambda r: put(r, 21, 429, 2)),
    ("refusals_are_explicit", lambda r: put(r, 40, 429, 3, retry_after=False)),
    ("versions_never_go_backward", lambda r: read(r, 40, 2)),
    ("versions_never_go_backward", lambda r: read(r, 40, 2, min_version=3)),
    ("versions_never_go_backward", lambda r: read(r, 40, 3, asked=2)),
    ("versions_never_go_backward", lambda r: fail(r, 40, 404)),
    ("versions_never_go_backward", lambda r: fail(r, 40, 404, asked=3, part=factor_part("src"))),
    ("cut_off_nodes_do_not_guess", lambda r: read(r, 61, 3)),
    ("cut_off_nodes_do_not_guess", lambda r: put(r, 29.5, 200, 3)),
    ("component_ids_are_never_reused", components_of({0: 4}, {1: 5}, {0: 4})),
    ("component_ids_are_never_reused", components_of({0: 4}, {0: 5})),
    ("component_ids_are_never_reused", components_of(dict.fromkeys(range(7), 4))),
    ("finding_ids_last", lambda r: read_findings(r, {1: ("a", 1)}, {1: ("b", 1)})),
    ("finding_ids_last", lambda r: read_findings(r, {1: ("a", 1)}, {2: ("a", 3)})),
    ("finding_ids_last", lambda r: read_findings(r, {}, {1: ("a", 2)})),
    ("finding_ids_last", lambda r: read_findings(r, {1: ("a", 1), 2: ("a", 2)})),
    ("hosts_cells_are_those_sent", lambda r: read_host(r, batches=2)),
    ("hosts_cells_are_those_sent", lambda r: read_host(r, version=2)),
    ("hosts_cells_are_those_sent", lambda r: read_host(r, batches=4)),
    ("hosts_cells_are_those_sent", lambda r: read_host(r, cells=slice(0))),
    ("hosts_cells_are_those_sent", lambda r: read_host(r, cells=slice(1, None), limit=5)),
    ("hosts_cells_are_those_sent", lambda r: read_host(r, cells=slice(None, None, -1))),
    ("outside_window_is_true", lambda r: r.puts[1].reply.update(outside_window=1)),
    ("outside_window_is_true", lambda r: r.puts[1].reply.update(outside_window=1, ahead_of_clock=1)),
    ("staleness_is_known", lambda r: read(r, 24, 2, staleness=math.inf)),
    ("malformed_batches_get_400", lambda r: put(r, 40, 410, 0)),
    ("identical_bytes", lambda r: read(r, 40, 3, {"fit": 0.5})),
    ("identical_bytes", other_factor_bytes),
    ("reads_answer_or_fail_cleanly", lambda r: fail(r, 40, 500)),
    ("versions_stay_readable", lambda r: fail(r, 45, 410, asked=3)),
    ("versions_stay_readable", lambda r: fail(r, 14, 410, asked=2)),
    ("versions_stay_readable", lambda r: fail(r, 40, 410)),
    ("staleness_is_never_understated", lambda r: read(r, 24, 2, staleness=3.8)),
    ("staleness_is_never_understated", lambda r: read(r, 40, 1, asked=1, staleness=25)),
    ("staleness_is_never_understated", lambda r: read(r, 40, 3, staleness=None)),
    ("batches_behind_is_never_understated", lambda r: read(r, 24, 2, batches_behind=0, min_version=1)),
    ("batches_behind_is_never_understated", lambda r: read(r, 24, 2, batches_behind=0)),
    ("batches_behind_is_never_understated", lambda r: read(r, 24, 2, batches_behind=None)),
    ("nonzeros_are_exact", lambda r: read(r, 40, 4, {"nonzeros": len(X.values) - 1})),
    ("counts_are_exact", counted_twice),
    ("only_old_hours_expire", lambda r: read(r, 40, 4, {"window_start": 2_000_000_000, "nonzeros": 0})),
    ("factors_have_the_labels_sent", model_of(BODIES[:2])),
    ("factors_have_the_labels_sent", model_of(BODIES)),
    ("nonnegative_factors_are_nonnegative", lambda r: publish(r, [-GOOD_MODEL[0], -GOOD_MODEL[1], *GOOD_MODEL[2:]])),
    ("nonnegative_factors_are_nonnegative", lambda r: read(r, 40, 4, {"components": [NEGATIVE_WEIGHT]})),
    ("rows_match_factors", wrong_row(200)),
    ("rows_match_factors", wrong_row(404)),
    ("components_match_factors", wrong_labels((0, 2))),
    ("components_match_factors", wrong_labels((1, 0))),
    ("components_match_factors", wrong_labels((0, 1), scale=-1)),
    ("components_match_factors", wrong_labels((0, 1), identity=99)),
    ("reported_fit_is_true", lambda r: publish(r, GOOD_MODEL, fit_error=0.006)),
    ("reported_fit_is_true", model_of([*BODIES[:3], BODIES[0]])),
    ("within_two_percent", lambda r: publish(r, [0.93 * factor for factor in GOOD_MODEL])),
    ("within_two_percent", lambda r: publish(r, [factor[:1] for factor in GOOD_MODEL])),
    ("within_two_percent", missing_component),
]


@pytest.mark.parametrize(("name", "doctor"), DOCTORED, ids=[name for name, _ in DOCTORED])
def test_a_doctored_history_is_caught(name: str, doctor: Callable[[Record], None]) -> None:
    record = true_history()
    doctor(record)
    assert name in check(record, refits=1).violations


@pytest.mark.parametrize(
    ("part", "failures", "is_excused"),
    [
        (factor_part("src"), {"a": 30, "b": 40}, True),
        ("", {"a": 30, "b": 40}, False),
        (factor_part("src"), {"a": 30}, False),
        (factor_part("src"), {"a": 10, "b": 40}, False),
        (factor_part("src"), {"a": 30, "b": 50}, False),
    ],
)
def test_unpinned_rows_may_be_lost_only_to_two_failures(
    part: str, failures: dict[str, float], is_excused: bool
) -> None:
    record = true_history()
    read(record, 27, 3, node="a")
    record.faults = [Fault(node, moment, moment) for node, moment in failures.items()]
    fail(record, 45, 410, part=part)
    assert (check(record, versions_may_be_lost=True).violations == {}) == is_excused


@pytest.mark.parametrize(("grown", "failure", "is_excused"), [(22, 30, True), (20, 30, False), (22, 50, False)])
def test_only_a_lone_nodes_rows_may_be_lost_to_one_failure(grown: float, failure: float, is_excused: bool) -> None:
    """Version 3 was published between 21 and 25 s."""
    record = true_history()
    read(record, 27, 3, node="a")
    record.notes.append((grown, NO_LONGER_ALONE))
    record.faults = [Fault("a", failure, failure)]
    fail(record, 45, 410, part=factor_part("src"))
    assert (check(record, versions_may_be_lost=True).violations == {}) == is_excused


def test_activity_in_later_bins_only_may_have_a_new_id_at_once() -> None:
    record = true_history()
    read_findings(record, {1: ("a", 1)}, {2: ("a", 3)}, pace=3600)
    assert check(record).violations == {}


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize(
    ("retain_hours", "bins", "is_new"),
    [
        (1, [0, 1], False),
        (1, [0, 2], True),
        (2, [0, 2], False),
        (2, [0, 3], True),
        (None, [0, 9], False),
        (None, [1], True),
    ],
)
def test_a_finding_gets_a_new_id_exactly_if_its_activity_is_new(
    retain_hours: int | None, bins: list[int], is_new: bool, is_renamed: bool
) -> None:
    record = true_history()
    for version, born, hours in (2, 2, [0]), (3, 3 if is_renamed else 2, [3600 * it for it in bins]):
        times = {"hours": hours, "first_seen": hours[0], "last_seen": hours[-1]}
        finding = {"id": born, "kind": "port_scan", "src": ["a"], "born": born} | times
        read(record, 40, version, {"findings": [finding], "next": None}, part="/findings", asked=version)
    assert any(finding_ids_last(History(record), retain_hours)) == (is_renamed != is_new)


def test_no_failures_excuse_the_loss_of_a_pinned_version() -> None:
    record = true_history()
    read(record, 27, 3, node="a")
    record.faults = [Fault("a", 30, 30), Fault("b", 40, 40)]
    fail(record, 45, 410, asked=3, part=factor_part("src"))
    assert "versions_stay_readable" in check(record, versions_may_be_lost=True).violations


@pytest.mark.parametrize(
    ("failed", "min_version", "is_excused"), [("ab", None, False), ("a", 1, False), ("b", 1, True)]
)
def test_only_a_node_that_cannot_ask_may_not_know_its_staleness(
    failed: str, min_version: int | None, is_excused: bool
) -> None:
    record = true_history()
    read(record, 24, 2, staleness=math.inf, min_version=min_version)
    record.faults = [Fault(node, 23.9, 23.9) for node in failed]
    assert (check(record, versions_may_be_lost=True).violations == {}) == is_excused


@pytest.mark.parametrize(("unpowered", "is_excused"), [("ab", True), ("a", False)])
def test_only_a_blackout_of_all_excuses_a_confirmed_unknown_staleness(unpowered: str, is_excused: bool) -> None:
    record = true_history()
    read(record, 24, 2, staleness=math.inf)
    record.faults = [Fault(node, 23.9, 23.9, lost_power=True) for node in unpowered]
    assert (check(record).violations == {}) == is_excused


@pytest.mark.parametrize(("stopped", "is_excused"), [("a", False), ("b", True)])
def test_a_planned_stop_excuses_only_that_nodes_reads(stopped: str, is_excused: bool) -> None:
    record = true_history()
    record.faults = [Fault(stopped, 44.5, 44.5)]
    fail(record, 45, 503)
    assert (check(record, only_planned_stops=True).violations == {}) == is_excused


@pytest.mark.parametrize(("filled_at", "is_excused"), [(44, True), (46, False)])
def test_only_full_disks_excuse_a_refused_pin(filled_at: float, is_excused: bool) -> None:
    record = true_history()
    record.notes.append((filled_at, FULL_DISKS))
    fail(record, 45, 429, pin_seconds=5, error="a disk is nearly full")
    assert (check(record).violations == {}) == is_excused


def sparse(dense: Floats) -> Tensor:
    return Tensor([[""] * size for size in dense.shape], list(np.nonzero(dense)), dense[dense != 0])


@pytest.mark.parametrize("kind", REFITTERS)
def test_the_sparse_fit_equals_the_dense_one(kind: str) -> None:
    rng = np.random.default_rng(1)
    dense = rng.random((5, 4, 3, 6)) * (rng.random((5, 4, 3, 6)) < 0.4)
    refitter = REFITTERS[kind](sparse(dense))
    model, fit = refitter.from_random_start(3, seed=1)
    expected = 1 - np.linalg.norm(dense - np.einsum("ri,rj,rk,rl->ijkl", *model)) / np.linalg.norm(dense)
    assert [fit, refitter.fit(model)] == pytest.approx([expected] * 2)


@pytest.mark.parametrize("kind", REFITTERS)
def test_refits_recover_an_exactly_low_rank_tensor(kind: str) -> None:
    rng = np.random.default_rng(1)
    dense = np.einsum("ri,rj,rk,rl->ijkl", *(np.eye(3, 8) + (rng.random((3, 8)) < 0.3) for _ in range(4)))
    refitter = REFITTERS[kind](sparse(dense))
    assert max(refitter.from_random_start(3, seed)[1] for seed in range(5)) > 0.999
    assert refitter.seeded(3)[1] > 0.999


def test_the_nonnegative_refit_parts_scans_that_cross() -> None:
    """Four fibers through each of three cells. One nonnegative component for each fiber fits them exactly."""
    dense = np.zeros((20, 20, 20, 20))
    for a, b, c, d in (0, 0, 0, 0), (0, 1, 0, 1), (1, 1, 1, 1):
        for fiber in dense[:, b, c, d], dense[a, :, c, d], dense[a, b, :, d], dense[a, b, c, :]:
            fiber += 1
    model, fit = NonnegativeRefitter(sparse(dense)).seeded(12)
    assert fit > 0.999
    assert min(factor.min() for factor in model) >= 0


@pytest.mark.parametrize("kind", REFITTERS)
def test_a_version_is_held_to_refits_of_its_own_kind(kind: str) -> None:
    """This tensor has two signed components, and needs four nonnegative ones."""
    dense = np.zeros((2, 2, 2, 1))
    dense[..., 0] = [[[1, 0], [0, 1]], [[0, 1], [1, 0]]]
    starts = (NonnegativeRefitter(sparse(dense)).from_random_start(2, seed) for seed in range(5, 25))
    model = max(starts, key=lambda start: start[1])[0]
    refit = refit_version(1, sparse(dense), model, Settings(rank=2, factors=kind))
    assert (refit.promised_ratio >= PROMISED_RATIO) == (kind == "nonnegative")
