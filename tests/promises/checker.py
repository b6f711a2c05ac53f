"""Judges a record against every promise."""

import itertools
import math
import statistics
from collections import Counter
from dataclasses import dataclass

from . import cursors, events, findings, model, people, protocol, queries
from .history import History
from .record import Record

ONSET_SECONDS = 2
PROTOCOL_CHECKS = (
    protocol.acknowledged_means_included,
    protocol.acknowledged_is_published,
    protocol.acknowledgement_is_true,
    protocol.coverage_only_grows,
    protocol.coverage_names_only_what_was_sent,
    protocol.one_content_per_id,
    protocol.malformed_batches_get_400,
    protocol.refusals_are_explicit,
    protocol.versions_never_go_backward,
    protocol.cut_off_nodes_do_not_guess,
    protocol.component_ids_are_never_reused,
    protocol.identical_bytes,
    protocol.staleness_is_never_understated,
    protocol.batches_behind_is_never_understated,
)
SENSOR_CHECKS = (
    cursors.cursor_writes_are_conditional,
    cursors.cursors_move_with_their_batches,
    cursors.forgotten_logs_store_nothing,
    cursors.lookups_answer_or_fail_cleanly,
    events.events_form_one_stream,
    events.events_follow_a_findings_life,
    events.scans_reach_the_events,
    events.sites_are_not_merged,
)
ANALYST_CHECKS = (
    queries.queries_answer_or_fail_cleanly,
    queries.backups_hold_what_was_acknowledged,
    people.triage_lasts,
    people.revoked_tokens_are_refused,
    people.tokens_last_until_revoked,
)
MODEL_CHECKS = (
    model.Models.nonzeros_are_exact,
    model.Models.counts_are_exact,
    model.Models.outside_window_is_true,
    model.Models.factors_have_the_labels_sent,
    model.Models.nonnegative_factors_are_nonnegative,
    model.Models.rows_match_factors,
    model.Models.components_match_factors,
    model.Models.reported_fit_is_true,
)


@dataclass(frozen=True)
class Report:
    history: History
    cases: dict[str, int]  # How many cases each check examined. One that examined none proves nothing.
    violations: dict[str, list[str]]  # Only of the checks that failed.
    refits: list[model.Refit]
    delays: list[tuple[float, float]]  # Per batch, when it was due and its freshness.

    @property
    def freshness(self) -> list[float]:
        return sorted(delay for _, delay in self.delays)

    def resumed(self, moment: float) -> float:
        """Seconds from a fault until a version covered a batch that fell due once the fault was surely in place."""
        return min((due + delay - moment for due, delay in self.delays if due >= moment + ONSET_SECONDS), default=0)

    def __str__(self) -> str:
        record, lines = self.history.record, []
        for name, cases in self.cases.items():
            found = self.violations.get(name, [])
            outcome = f"FAILED {len(found)} of" if found else "held" if cases else "not tested"
            lines.append(f"{name:38}{outcome} {cases or ''}".rstrip())
            lines += [f"    {violation[:900]}" for violation in found[:3]]
        if self.history.has_other_producers():
            lines.append("Other producers wrote to this cluster, so the record cannot tell what its cells should be.")
        lines.append(f"batches acknowledged: {len(self.history.acks)}, versions seen: {len(self.history.versions)}")
        for kind, statuses in (
            ("PUT", [it.status for it in record.puts]),
            ("read", [it.status for it in record.reads]),
            ("query", [it.status for it in record.exchanges if it.path == "/query"]),
        ):
            lines.append(f"{kind} statuses (0 is no answer): {dict(sorted(Counter(statuses).items()))}")
        if delays := self.freshness:
            p50, p99 = (delays[math.ceil(share * len(delays)) - 1] for share in (0.5, 0.99))
            lines.append(f"freshness: p50 {p50:.2f} s, p99 {p99:.2f} s, worst {delays[-1]:.2f} s")
        if delays := events.scan_delays(self.history):
            lines.append(
                f"from a scan to its event: median {statistics.median(delays):.2f} s, worst {delays[-1]:.2f} s"
            )
        if record.lookups:
            lines.append(f"producers that were forgotten: {cursors.forgotten(self.history)}")
        if ratios := [refit.promised_ratio for refit in self.refits]:
            lines.append(f"fit over the best refit's: worst {min(ratios):.4f}, median {statistics.median(ratios):.4f}")
        if record.notes:
            lines.append("time, worst freshness of the batches due until the next note, time to resume, note")
        for (moment, note), (until, _) in itertools.pairwise([*record.notes, (math.inf, "")]):
            worst = max((delay for due, delay in self.delays if moment <= due < until), default=0)
            lines.append(f"{moment:.3f} {worst:6.2f} s {self.resumed(moment):6.2f} s  {note}")
        return "\n".join(lines)


def check(
    record: Record,
    refits: int = 0,
    jobs: int = 1,
    versions_may_be_lost: bool = False,
    retain_hours: int | None = None,
    only_planned_stops: bool = False,
    history_hours: int | None = None,
) -> Report:
    """`versions_may_be_lost` says that several nodes failed, after which a version's rows may be gone."""
    history = History(record)
    models = model.Models(history)
    refitted = models.refit(refits, jobs)
    verdicts = {check.__name__: list(check(history)) for check in PROTOCOL_CHECKS + SENSOR_CHECKS + ANALYST_CHECKS}
    verdicts["reads_answer_or_fail_cleanly"] = list(protocol.reads_answer_or_fail_cleanly(history, only_planned_stops))
    verdicts["versions_stay_readable"] = list(protocol.versions_stay_readable(history, versions_may_be_lost))
    verdicts["staleness_is_known"] = list(protocol.staleness_is_known(history, versions_may_be_lost))
    verdicts["finding_ids_last"] = list(findings.finding_ids_last(history, retain_hours))
    verdicts["hosts_cells_are_those_sent"] = list(findings.hosts_cells_are_those_sent(history, models))
    verdicts["only_old_hours_expire"] = list(models.only_old_hours_expire(retain_hours, history_hours))
    verdicts["outside_history_is_true"] = list(models.outside_history_is_true())
    verdicts["queries_are_exact"] = list(queries.queries_are_exact(history, models))
    verdicts |= {check.__name__: list(check(models)) for check in MODEL_CHECKS}
    verdicts["within_two_percent"] = list(model.within_two_percent(refitted))
    violations = {name: found for name, cases in verdicts.items() if (found := [case for case in cases if case])}
    cases = {name: len(cases) for name, cases in verdicts.items()}
    return Report(history, cases, violations, refitted, protocol.freshness(history))
