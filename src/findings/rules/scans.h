#pragma once

#include "findings/packed.h"
#include "findings/rules/counts.h"

namespace tidecp::findings {

// The ports and sites at which other callers of a source's hosts may excuse its scattered probes.
// judge() needs their `busy`.
std::vector<std::pair<Key, uint64_t>> excusable(Key source, const Tally& tally);

// Those of a source's fans that meet the rule of a scan.
Targets judge(Key source, const Tally& tally);

// The targets of a host scan whose probes met the rule before later calls made them heavy, or
// outnumbered them. Some survey would have listed it, had the bins come one by one.
Targets judge_lapsed(Key source, const Tally& tally);

// That scan, as held.h takes it.
Packed describe_lapsed(Key source, const Targets& targets, const Tally& tally);

// Those of a scan's targets that are still as wide as a rule demands. The tally is of all of them.
Targets still_wide(const Targets& listed, const Tally& tally);

// Gives each victim the limit on flows that its ports now call for.
void limit_flows(Targets& targets, const Tally& tally);

// What a held scan's probes on one port look like.
Likeness likeness_of(Key port, const Fan& fan, bool is_provisional);

// The port scan and the host scan, if any. The tally is of the targets that judge() chose.
std::vector<Packed> describe_scans(Key source, const Targets& targets, const Tally& tally);

// 20 targets score 0.38, a thousand 0.8, and 65,535 score 0.88.
float score_of_scan(uint64_t targets);

// Lowers the score of a scan whose targets may be replies to clients, but for so many.
void discount_replies(Finding& scan, uint64_t requests);

// Whether it is a port scan all of whose targets may be replies.
bool is_scored_as_replies(const Finding& scan);

std::vector<Key> first_of(std::span<const Key> keys, size_t most);

// A number with commas between its thousands, for a reason.
std::string grouped(double number);

// Sets `hours` and `first_seen` from these bins, which ascend.
void set_hours(Finding& finding, std::vector<Key> bins);

}  // namespace tidecp::findings
