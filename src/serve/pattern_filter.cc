#include "serve/pattern_filter.h"

#include "findings/patterns/overlap.h"
#include "findings/patterns/ranking.h"

namespace tidecp::serve {
namespace {

using findings::Networks;
using flows::kDst, flows::kPort, flows::kSrc;
using patterns::Factor;
using patterns::Loading;

// Whether it is sure that all labels, also those beyond a sample, are among these.
bool is_within(const Factor& factor, const Networks& labels) {
  if (factor.is_sample()) return labels.left_of({&factor.span, 1}).empty();
  return std::ranges::all_of(factor.loadings, [&](auto& it) { return labels.contains(it.label); });
}

// What is left no longer stands for other labels.
void keep_labels(Factor& factor, auto is_kept) {
  std::erase_if(factor.loadings, [&](const Loading& it) { return !is_kept(it.label); });
  factor.cutoff = Factor::kNoCutoff;
  if (!factor.loadings.empty())
    factor.span = {factor.loadings.front().label, factor.loadings.back().label};
}

// A pattern is whole if each of its cells is one that the token may query. Otherwise it keeps the
// token's own hosts of one end, and of the other modes a label that every cell has.
bool narrow(ShownPattern& shown, const SiteScope& scope) {
  auto& factors = shown.block.factors;
  const auto is_peer = [&](Key host) {
    return scope.own().contains(host) || !flows::is_sited(host);
  };
  for (const auto [end, other] : {std::pair(kSrc, kDst), {kDst, kSrc}}) {
    const Factor& peers = factors.at(other);
    // Its cells are of one @SITE, so a sample's span may pass over other sites without having any.
    const bool has_only_peers = is_peer(peers.span.first) && is_peer(peers.span.last) &&
                                std::ranges::all_of(peers.loadings, is_peer, &Loading::label);
    if (has_only_peers && is_within(factors.at(end), scope.own())) return true;
  }
  for (const auto [end, other] : {std::pair(kSrc, kDst), {kDst, kSrc}}) {
    const std::vector<Loading>& peers = factors.at(other).loadings;
    if (peers.size() > 1 || !is_peer(peers.front().label)) continue;
    keep_labels(factors.at(end), [&](Key host) { return scope.own().contains(host); });
    if (factors.at(end).loadings.empty()) return false;
    if (factors[kPort].loadings.size() > 1) factors[kPort] = {};
    for (auto& [start, activity] : shown.block.periods) activity.weight = 1;
    return shown.lacks_hosts = shown.is_shared = true;
  }
  return false;
}

// As for findings, a host is hidden as a source, and as the destination of a beacon.
bool hide(ShownPattern& shown, const Networks& hidden) {
  auto& factors = shown.block.factors;
  const auto is_one = [&](int mode) { return factors.at(mode).loadings.size() == 1; };
  if (is_one(kDst) && is_one(kPort) && hidden.contains(factors[kDst].span.first)) return false;
  if (!names_any(shown.block, kSrc, hidden)) return true;
  keep_labels(factors[kSrc], [&](Key host) { return !hidden.contains(host); });
  shown.lacks_hosts = true;
  return !factors[kSrc].loadings.empty();
}

}  // namespace

PatternFilter::PatternFilter(const Call& call, const flows::Sites& sites, const Services& services)
    : findings_(call, sites, services),
      hidden_(call.list("hide"), sites),
      sets_(findings_.host_sets()),
      period_seconds_(patterns::period_seconds(services.cluster.settings().schema.bin_seconds())),
      port_(call.integer("port", 0, UINT16_MAX)),
      since_(call.integer("since")),
      min_score_(static_cast<float>(call.real("min_score", 0, 1).value_or(0))),
      needs_finding_(call.text("kind") || call.text("component") || call.text("owner") ||
                     !call.list("status").empty()) {}

bool PatternFilter::passes(const ShownPattern& pattern) const {
  const auto has = [&](int mode, const Networks& labels) {
    return !pattern.block.factors.at(mode).loadings.empty() &&
           names_any(pattern.block, mode, labels);
  };
  const auto has_either = [&](const HostSet& it) { return has(kSrc, *it) || has(kDst, *it); };
  return pattern.score >= min_score_ && (!since_ || pattern.born > *since_) &&
         (!port_ || has(kPort, Networks::of({{{0, *port_}, {0, *port_}}}))) &&
         std::ranges::all_of(sets_.at_either, has_either) &&
         (!sets_.sources || (has(kSrc, *sets_.sources) && has(kDst, *sets_.destinations)));
}

// A bound token's patterns are ranked by themselves, so that their scores tell nothing of others.
std::vector<ShownPattern> PatternFilter::choose(const View& view) const {
  const Shared<patterns::List> list = view.patterns();
  const Version version = view.info().version;
  if (version < list->oldest)
    throw Error(Code::kGone, "there was no room to keep the patterns of version {}", version);
  std::vector<ShownPattern> seen;
  const uint64_t newest = list->newest_in(version);
  // The window moves between searches.
  const uint64_t window_start = view.info().window_start.value_or(Key{}).low;
  for (const auto& [pattern, born] : list->in(version)) {
    ShownPattern shown{pattern->id, born, pattern->whole()};
    if (shown.block.last_seen() + period_seconds_ <= window_start) continue;
    if (findings_.scope() == nullptr || narrow(shown, *findings_.scope()))
      seen.push_back(std::move(shown));
  }
  std::vector<patterns::Merit> merits;
  merits.reserve(seen.size());
  for (const ShownPattern& it : seen)
    merits.push_back(patterns::Merit::of(it.id, it.block, newest, period_seconds_));
  std::vector<ShownPattern> chosen;
  for (const auto [index, score] : rank(merits)) {
    ShownPattern& it = seen[index];
    it.score = score;
    it.surprise = merits[index].surprise;
    if (hide(it, hidden_) && passes(it)) chosen.push_back(std::move(it));
  }
  if (!needs_finding_) return chosen;
  link(view, chosen, true);
  std::erase_if(chosen, [](const ShownPattern& it) { return it.findings.empty(); });
  return chosen;
}

void PatternFilter::add_findings(const View& view, std::span<ShownPattern> patterns) const {
  link(view, patterns, false);
}

void PatternFilter::link(const View& view, std::span<ShownPattern> patterns, bool must_pass) const {
  if (patterns.empty()) return;
  std::vector<const patterns::Block*> blocks;
  blocks.reserve(patterns.size());
  for (const ShownPattern& it : patterns) blocks.push_back(&it.block);
  const auto found =
      findings_meeting(blocks, period_seconds_, view.findings(), view.info().version);
  for (size_t i = 0; i < patterns.size(); ++i) {
    patterns[i].findings.clear();
    for (const findings::Packed* it : found[i]) {
      if (must_pass ? findings_.passes(*it) : findings_.is_seen(*it))
        patterns[i].findings.push_back(it->id);
    }
  }
}

}  // namespace tidecp::serve
