#include "findings/patterns/tracker.h"

#include <algorithm>
#include <set>

#include "findings/patterns/ranking.h"
#include "flows/schema.h"

namespace tidecp::patterns {
namespace {

using flows::kDst, flows::kPort, flows::kSrc;

constexpr uint64_t kDayPeriods = 24;

// Only one list outlasts a search, so a backlog loses no more by this than a live feed does.
constexpr size_t kHeldLists = 2;

// A burst goes on while this share of its fibres come again. Fewer would do so by chance.
constexpr double kLeastEcho = 0.05;
constexpr uint64_t kIds = 1'000'000'000'000;

// Of a wide pattern it tries a fibre for each label, which may not be one that the pattern has.
bool is_excused(const Block& block, const findings::KnownGood& known_good) {
  const auto label = [&](int mode, size_t i) {
    const std::vector<Loading>& loadings = block.factors.at(mode).loadings;
    return loadings[i % loadings.size()].label;
  };
  const bool is_call = !block.has_burst() || (block.factors[kDst].loadings.size() == 1 &&
                                              block.factors[kPort].loadings.size() == 1);
  size_t most = 0;
  for (const Factor& factor : block.factors) most = std::max(most, factor.loadings.size());
  for (size_t i = 0; i < most; ++i) {
    const Key source = label(kSrc, i);
    const Key host = label(kDst, i);
    const Key port = label(kPort, i);
    if (!known_good.hosts().contains(source) && !known_good.covers(source, host, port) &&
        !(is_call && known_good.excuses_call(source, host, port))) {
      return false;
    }
  }
  return true;
}

// A pattern that is found again just as it was has the same.
uint64_t digest_of(uint64_t site, const Block& block) {
  uint64_t digest = hash({site, block.first_seen});
  for (const Factor& factor : block.factors) {
    for (const Loading& it : factor.loadings) digest = hash(it.label, digest);
  }
  return digest;
}

}  // namespace

Tracker::Tracker(Patterns listed, uint64_t period_seconds, Limits limits)
    : listed_(std::move(listed)), period_seconds_(period_seconds), limits_(limits) {
  for (const Shared<Pattern>& it : listed_)
    tracked_.push_back({*it, it->whole(), it->closed.empty() ? 0 : it->closed.last_seen()});
}

void Tracker::forget_open() {
  std::erase_if(tracked_, [](const Tracked& it) { return it.pattern.closed.empty(); });
  for (Tracked& it : tracked_) {
    if (!std::exchange(it.pattern.open, {}).empty()) it.whole = it.pattern.closed;
  }
}

void Tracker::forget_from(uint64_t start) {
  std::erase_if(tracked_, [&](const Tracked& it) { return it.whole.first_seen >= start; });
}

std::vector<std::pair<Anchor, Burst>> Tracker::bursts(uint64_t start) const {
  std::vector<std::pair<Anchor, Burst>> found;
  for (const Tracked& it : tracked_) {
    for (const auto& [anchor, burst] : it.whole.anchors) {
      if (anchor.kind != Anchor::Kind::kFibre && burst.first < start &&
          burst.last + kDayPeriods * period_seconds_ > start) {
        found.emplace_back(anchor, burst);
      }
    }
  }
  std::ranges::sort(found, {}, [](auto& it) { return std::tuple(~it.second.last, it.first); });
  return found;
}

void Tracker::index() {
  matcher_.emplace(period_seconds_);
  for (size_t i = 0; i < tracked_.size(); ++i)
    matcher_->add(i, tracked_[i].pattern.site, tracked_[i].whole);
}

void Tracker::add(std::vector<Sighting> sightings, Stage stage) {
  if (sightings.empty()) return;
  const uint64_t start = sightings.front().block.last_seen();
  if (!matcher_) index();
  for (auto& [site, block, earlier_surprise] : sightings) {
    const auto whole = [&](size_t number) { return &tracked_[number].whole; };
    const size_t number = matcher_->find(site, block, whole).value_or(tracked_.size());
    if (number == tracked_.size()) {
      tracked_.push_back({.pattern = {.site = site}});
      block.periods.begin()->second.surprise += earlier_surprise;
    }
    Tracked& it = tracked_[number];
    if (stage != Stage::kLate && start <= it.complete_through && it.complete_through != 0) continue;
    const bool is_echo = block.fibres == 0 && block.has_burst();
    if (is_echo && block.cells < kLeastEcho * it.whole.fibres) continue;
    (stage == Stage::kOpen ? it.pattern.open : it.pattern.closed).add(block);
    it.whole.add(block);
    matcher_->add(number, site, std::exchange(block, {}));
  }
  double bytes = 0;
  for (const Tracked& it : tracked_) bytes += it.pattern.bytes();
  if (tracked_.size() > kHeldLists * kMostPatterns || bytes > kHeldLists * limits_.bytes)
    keep_best(start, kHeldLists);
}

// Each site's shapes take turns by themselves, so that no site crowds out another's patterns.
void Tracker::keep_best(uint64_t newest_closed, size_t lists) {
  const size_t count = lists * kMostPatterns;
  double bytes = lists * limits_.bytes;
  std::vector<Merit> merits;
  for (const Tracked& it : tracked_) {
    merits.push_back(Merit::of(it.pattern.id, it.whole, newest_closed, period_seconds_));
    merits.back().group |= it.pattern.site << 32;
  }
  std::vector<Tracked> kept;
  for (const Ranked& it : rank(merits)) {
    const size_t size = tracked_[it.index].pattern.bytes();
    if (kept.size() == count || size > bytes) continue;
    bytes -= size;
    kept.push_back(std::move(tracked_[it.index]));
  }
  tracked_ = std::move(kept);
  matcher_.reset();
}

// A new id is a hash, so a cluster that resumes from an old state gives none to another pattern.
void Tracker::give_ids() {
  std::set<uint64_t> used;
  for (const Tracked& it : tracked_) used.insert(it.pattern.id);
  std::vector<std::pair<uint64_t, Block>> vanished;
  Matcher matcher(period_seconds_);
  // The patterns that have not changed come first, or one that is merely alike would take their
  // ids.
  std::multimap<uint64_t, Pattern*> fresh;
  for (Tracked& it : tracked_) {
    if (it.pattern.id == 0) fresh.emplace(digest_of(it.pattern.site, it.whole), &it.pattern);
  }
  for (const Shared<Pattern>& it : listed_) {
    if (!used.insert(it->id).second) continue;
    Block block = it->whole();
    if (const auto same = fresh.extract(digest_of(it->site, block))) {
      same.mapped()->id = it->id;
      continue;
    }
    vanished.emplace_back(it->id, std::move(block));
    matcher.add(vanished.size() - 1, it->site, vanished.back().second);
  }
  for (Tracked& it : tracked_) {
    uint64_t& id = it.pattern.id;
    if (id != 0) continue;
    const auto unclaimed = [&](size_t number) {
      const auto& [its_id, block] = vanished[number];
      const bool meets =
          block.first_seen <= it.whole.last_seen() && it.whole.first_seen <= block.last_seen();
      return its_id != 0 && meets ? &block : nullptr;
    };
    if (const auto number = matcher.find(it.pattern.site, it.whole, unclaimed)) {
      id = std::exchange(vanished[*number].first, 0);
      continue;
    }
    const uint64_t anchor = it.whole.anchors.begin()->first.digest();
    id = 1 + hash({anchor, it.whole.first_seen}, it.pattern.site) % kIds;
    while (!used.insert(id).second) ++id;
  }
}

Patterns Tracker::finish(uint64_t newest_closed, const findings::KnownGood& known_good) && {
  std::erase_if(tracked_, [&](const Tracked& it) {
    return it.whole.last_seen() + period_seconds_ <= limits_.window_start ||
           is_excused(it.whole, known_good);
  });
  keep_best(newest_closed, 1);
  give_ids();
  std::ranges::sort(tracked_, {}, [](const Tracked& it) { return it.pattern.id; });
  Patterns next;
  for (Tracked& it : tracked_) next.emplace_back(std::move(it.pattern));
  return next;
}

}  // namespace tidecp::patterns
