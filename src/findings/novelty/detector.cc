#include "findings/novelty/detector.h"

#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "findings/novelty/agenda.h"
#include "findings/novelty/period_pass.h"
#include "findings/novelty/recount.h"
#include "findings/novelty/reduce.h"

namespace tidecp::patterns {
namespace {

using Followed = std::vector<std::pair<Anchor, Burst>>;
using CellCounts = std::map<uint64_t, uint64_t>;

constexpr size_t kMostFollowed = 2048;

constexpr double kFollowedSurprise = 1;

// Of a worker's memory.
constexpr double kFibresShare = 0.45;
constexpr double kPassShare = 0.4;
constexpr double kRatesShare = 0.15;

// One period's bursts may take so many times the bytes of the list. Most of them overlap, or will
// not be listed.
constexpr double kClaimedLists = 16;

CellCounts cells_by_period(const tensor::CellStore& store, uint64_t period_seconds) {
  CellCounts cells;
  for (const auto& [time, count] : store.nonzeros_by_time()) {
    if (count > 0) cells[time.low / period_seconds * period_seconds] += count;
  }
  return cells;
}

// Small bursts still get the room that the large ones before them have left.
Candidates within(Candidates best, double bytes) {
  for (const Candidate& it : std::exchange(best.bursts, {})) {
    if (it.claim_bytes() > bytes) continue;
    bytes -= it.claim_bytes();
    best.bursts.push_back(it);
  }
  return best;
}

// What all workers have, and have had since their last search.
struct Census {
  struct OfPeriod {
    uint64_t cells = 0;
    double most_for_each_byte = 0;  // Of any worker's memory.
  };

  std::map<uint64_t, OfPeriod> periods;
  std::set<uint64_t> changed;
  int64_t latest_clock = 0;  // A fast one only lets misdated rows count by their number.

  void add(Census other) {
    for (const auto& [start, it] : other.periods) {
      OfPeriod& sum = periods[start];
      sum = {sum.cells + it.cells, std::max(sum.most_for_each_byte, it.most_for_each_byte)};
    }
    changed.merge(other.changed);
    latest_clock = std::max(latest_clock, other.latest_clock);
  }
};

// Collective. Only the root's result means anything.
Census take_census(Team& team, const tensor::CellStore& store, const Detector::Terms& terms) {
  const uint64_t seconds = period_seconds(terms.bin_seconds);
  Census census{.latest_clock = terms.clock};
  for (const auto [start, cells] : cells_by_period(store, seconds))
    census.periods[start] = {cells, static_cast<double>(cells) / terms.memory_bytes};
  for (const uint64_t time : terms.changed) census.changed.insert(time / seconds * seconds);
  return reduce(team, std::move(census),
                [](Census& sum, Census more) { sum.add(std::move(more)); });
}

// A store with the tiles of another, and only what some changes have added there.
tensor::CellStore store_of(const tensor::Cells& changes, const tensor::CellStore& like) {
  tensor::CellStore store(like.modes(), like.values(), like.atom());
  for (const tensor::RunPointer& run : changes.runs()) {
    const tensor::Cells added =
        store.apply(tensor::Cells(changes.values(), changes.labels(), {run}).entries());
    store.compact(10 * added.pieces());
  }
  std::vector<Range> ranges;
  std::ranges::transform(like.tiles(), std::back_inserter(ranges), &tensor::Tile::range);
  store.recut(ranges);
  return store;
}

// Each is scored again by what the candidates before it have left it.
std::vector<Sighting> sightings_of(Claims claims, const Followed& followed,
                                   std::span<const Candidate> candidates) {
  std::map<uint32_t, double> claimed;
  for (const auto& [key, block] : claims.blocks) claimed[key.first] += block.cells;
  std::vector<Sighting> sightings;
  for (auto& [key, block] : claims.blocks) {
    const auto [number, site] = key;
    auto& [start, activity] = *block.periods.begin();
    const auto cells = static_cast<double>(block.cells);
    float earlier = 0;
    if (number < followed.size()) {
      activity.surprise = static_cast<float>(kFollowedSurprise * std::log1p(cells));
      block.anchors.insert(followed[number]);
    } else if (const Candidate& it = candidates[number - followed.size()];
               it.anchor.kind == Anchor::Kind::kFibre) {
      activity.surprise = static_cast<float>(it.surprise * cells);
      earlier = static_cast<float>(it.earlier_surprise * cells);
      block.fibres = block.first_seen == start ? block.cells : 0;
      block.anchors[{it.anchor.kind, 0, endpoint_in(it.anchor.target)}] = {start, start};
    } else {
      activity.surprise = burst_surprise(cells, it.expected * cells / claimed[number]);
      if (activity.surprise < it.least_surprise) continue;
      block.fibres = block.cells;
      block.anchors[it.anchor] = {start, start};
    }
    sightings.push_back({site, std::move(block), earlier});
  }
  return sightings;
}

}  // namespace

class Detector::Search {
 public:
  enum class Purpose : uint8_t { kRelearn, kLate, kClose, kLook, kDraft };

  Search(Detector& own, Team& team, const tensor::CellStore& store, const Terms& terms,
         Tracker& tracker)
      : own_(own), team_(team), store_(store), terms_(terms), tracker_(tracker) {}

  // A period that is too large has the last of the sources that are counted.
  void carry_out(const Agenda& agenda, std::map<uint64_t, uint64_t> last_sources) {
    using enum Purpose;
    last_sources_ = std::move(last_sources);
    earlier_ = own_.learnt_;
    const uint64_t seconds = period_seconds(terms_.bin_seconds);
    if (!agenda.late.empty()) judge_late(agenda.late);

    std::vector<Period> coming;
    for (const auto* starts : {&agenda.relearnt, &agenda.closing, &agenda.open}) {
      for (const uint64_t start : *starts) {
        const uint32_t first = earlier_.empty() ? 0 : earlier_.back().tick + 1;
        coming.push_back({start, seconds, static_cast<uint32_t>(first + coming.size())});
      }
    }
    const auto to_learn = std::span(coming).first(coming.size() - agenda.open.size());
    const auto open = std::span(coming).last(agenda.open.size());
    const uint64_t window =
        terms_.window_bins > 0 ? terms_.window_bins * terms_.bin_seconds / seconds : UINT64_MAX;
    const auto groups = own_.memories_.prepare(store_, own_.learnt_, to_learn, window,
                                               kFibresShare * terms_.memory_bytes);
    for (size_t i = 0; i < to_learn.size(); ++i) {
      read(store_, to_learn[i], i < agenda.relearnt.size() ? kRelearn : kClose, groups,
           own_.rates_);
      own_.learnt_.push_back(to_learn[i]);
      if (own_.learnt_.size() > kRelearntTicks) own_.learnt_.erase(own_.learnt_.begin());
    }
    if (!open.empty() && open[0].tick >= kSettlingTicks) judge_open(open, groups);
  }

 private:
  // It reads only the late rows. They are learnt as if they were of the newest period.
  void judge_late(std::span<const uint64_t> starts) {
    const tensor::CellStore late = terms_.late ? store_of(*terms_.late, store_) : store_;
    const Period newest = earlier_.back();
    for (const uint64_t start : starts) {
      const auto own = std::ranges::find(earlier_, start, &Period::start);
      if (own != earlier_.end() && own->tick < kSettlingTicks) continue;
      read(late, {start, newest.seconds, newest.tick}, Purpose::kLate,
           own_.memories_.as_they_are(store_), own_.rates_);
    }
  }

  // What one open period teaches holds for the next, but only during this search.
  void judge_open(std::span<const Period> open, std::span<Memories::Group> groups) {
    if (open.size() == 1) return read(store_, open[0], Purpose::kLook, groups, own_.rates_);
    std::vector<Rates> rates = own_.rates_;
    std::vector<Memories::Group> drafts = Memories::with_drafts(groups, store_, open);
    for (const Period& it : open) read(store_, it, Purpose::kDraft, drafts, rates);
  }

  void read(const tensor::CellStore& store, const Period& period, Purpose purpose,
            std::span<Memories::Group> groups, std::span<Rates> rates) {
    const bool learns = purpose == Purpose::kRelearn || purpose == Purpose::kClose;
    const bool is_late = purpose == Purpose::kLate;
    const Rates::Turn turn{
        period.tick, period.tick >= kSettlingTicks, learns || purpose == Purpose::kDraft,
        static_cast<size_t>(kRatesShare * terms_.memory_bytes / rates.size()), is_late};
    const bool claims = turn.judges && purpose != Purpose::kRelearn;
    const Followed followed = claims && !is_late ? agree_on_followed(period) : Followed();
    const auto last = last_sources_.find(period.start);
    const PeriodPass::Terms terms{store,
                                  terms_.known_good,
                                  period,
                                  is_late ? std::span<Period>() : earlier_,
                                  learns,
                                  claims,
                                  followed,
                                  own_.services_,
                                  last != last_sources_.end() ? last->second : UINT64_MAX,
                                  is_late};
    PeriodPass pass(terms);
    PeriodPass::Counted counted = pass.count(groups, rates.size() * team_.size());
    // In the first period all fibres are new, which says nothing of rates.
    if (period.tick > 0) {
      const Candidates best =
          judge_parts(Counts::deal(team_, std::move(counted.by_thread)), turn, rates);
      if (claims) claim(pass, best, followed, purpose);
      if (learns) {
        team_.sum(counted.births_by_port);
        own_.ports_.learn(counted.births_by_port);
        own_.services_.clear();
        for (const auto& [callers, target] : best.services) own_.services_.insert(target);
      }
    }
    if (!is_late) earlier_.push_back(period);
  }

  Followed agree_on_followed(const Period& period) {
    Followed followed = tracker_.bursts(period.start);
    if (followed.size() > kMostFollowed) followed.resize(kMostFollowed);
    return team_.agree(followed);
  }

  Candidates judge_parts(std::vector<std::vector<Counts::Part>> pieces, Rates::Turn turn,
                         std::span<Rates> rates) {
    std::vector<Candidates> by_part(pieces.size());
    parallel_for(pieces.size(), [&](size_t i, int /*slot*/) {
      by_part[i] = judge(joined(std::move(pieces[i])), own_.ports_, turn, rates[i]);
    });
    Candidates all;
    for (const Candidates& it : by_part) all.add(it);
    all.keep_best();
    all = reduce(team_, std::move(all), [](Candidates& sum, const Candidates& more) {
      sum.add(more);
      sum.keep_best();
    });
    return team_.agree(within(std::move(all), kClaimedLists * terms_.limits.bytes));
  }

  void claim(PeriodPass& pass, const Candidates& best, const Followed& followed, Purpose purpose) {
    std::vector<Candidate> candidates = best.bursts;
    candidates.insert(candidates.end(), best.fibres.begin(), best.fibres.end());
    std::ranges::stable_partition(candidates, &Candidate::is_outlier);
    Claims claims = reduce(team_, pass.claim(candidates),
                           [](Claims& sum, Claims more) { sum.add(std::move(more)); });
    if (!claims.blocks.empty() &&
        claims.blocks.rbegin()->first.first >= followed.size() + candidates.size()) {
      throw Error(Code::kCorrupt, "a worker has claims of no anchor");
    }
    tracker_.add(sightings_of(std::move(claims), followed, candidates),
                 purpose == Purpose::kClose  ? Tracker::Stage::kClosing
                 : purpose == Purpose::kLate ? Tracker::Stage::kLate
                                             : Tracker::Stage::kOpen);
  }

  Detector& own_;
  Team& team_;
  const tensor::CellStore& store_;
  const Terms& terms_;
  Tracker& tracker_;
  std::map<uint64_t, uint64_t> last_sources_;
  std::vector<Period> earlier_;  // Those that have been learnt, or read in this search.
};

Detector::Result Detector::search(Team& team, const tensor::CellStore& store, const Result& listed,
                                  const Terms& terms) {
  const uint64_t seconds = period_seconds(terms.bin_seconds);

  Census census = take_census(team, store, terms);
  changed_.merge(census.changed);
  Agenda::Situation now{.changed = changed_,
                        .listed = listed.progress,
                        .known_good = terms.known_good_digest,
                        .period_seconds = seconds,
                        .window_start = terms.limits.window_start,
                        .clock = census.latest_clock,
                        .may_read_again = terms.may_read_again,
                        .is_hurried = terms.is_hurried};
  for (const Shared<Pattern>& it : listed.patterns) {
    if (!it->open.empty()) now.newest_listed = std::max(now.newest_listed, it->open.last_seen());
  }
  if (!learnt_.empty()) now.learnt = learnt_.back().start;
  std::map<uint64_t, uint64_t> last_sources;
  for (const auto& [start, it] : census.periods) {
    now.cells[start] = it.cells;
    const double share = kPassShare / (PeriodPass::kCellBytes * it.most_for_each_byte);
    if (share < 1) last_sources[start] = static_cast<uint64_t>(std::ldexp(share, 63)) << 1;
  }
  Agenda agenda;
  std::tie(agenda, last_sources) = team.agree(std::pair(Agenda::of(now), last_sources));
  terms.note_closed_end(agenda.progress.newest() + seconds);
  // What is not closed yet will be read in any case.
  changed_.erase(changed_.upper_bound(agenda.puts_off ? listed.progress.newest() : 0),
                 changed_.end());

  if (agenda.starts_anew) {
    *this = {};
    memories_ = Memories(agenda.settling_ticks);
  }
  rates_.resize(Counts::parts_of_member(team.size()));
  Tracker::Limits limits = terms.limits;
  limits.window_start = std::max(limits.window_start, agenda.first_listed());
  Tracker tracker(team.is_root() ? listed.patterns : Patterns(), seconds, limits);
  tracker.forget_open();
  if (agenda.judges_again_from) tracker.forget_from(*agenda.judges_again_from);

  Search(*this, team, store, terms, tracker).carry_out(agenda, last_sources);
  const Patterns found = std::move(tracker).finish(agenda.progress.newest(), terms.known_good);
  const auto starts = std::views::keys(now.cells);
  Stored stored{{starts.begin(), starts.end()}, {agenda.late.begin(), agenda.late.end()}, seconds};
  if (!has_counted_) stored.changed = {starts.begin(), starts.end()};
  has_counted_ = !terms.is_hurried;
  Patterns counted = has_counted_ ? recount(team, store, found, listed.patterns, stored) : found;
  if (!team.is_root()) return {};
  return {std::move(counted), agenda.progress, agenda.starts_anew, agenda.puts_off};
}

size_t Detector::bytes() const {
  size_t sum = memories_.bytes();
  for (const Rates& it : rates_) sum += it.bytes();
  return sum;
}

}  // namespace tidecp::patterns
