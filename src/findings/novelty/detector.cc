#include "findings/novelty/detector.h"

#include <cmath>

#include "base/parallel.h"
#include "findings/novelty/agenda.h"
#include "findings/novelty/period_pass.h"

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

// The root's sum of all members' values. Each member decodes only what it is sent.
template <class Value>
Value reduce(Team& team, Value mine, auto add) {
  const auto message = [&] { return team.is_root() ? Bytes() : wire::encode(mine); };
  team.reduce(message(), [&](BytesView /*earlier*/, BytesView later) {
    add(mine, wire::decode_message<Value>(later));
    return message();
  });
  return team.is_root() ? std::move(mine) : Value();
}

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
  enum class Purpose : uint8_t { kRelearn, kClose, kLook };

  Search(Detector& own, Team& team, const tensor::CellStore& store, const Terms& terms,
         Tracker& tracker)
      : own_(own), team_(team), store_(store), terms_(terms), tracker_(tracker) {}

  void read(const Period& period, Purpose purpose, std::span<Memories::Group> groups,
            uint64_t last_source) {
    const Rates::Turn turn{
        period.tick, period.tick >= kSettlingTicks, purpose != Purpose::kLook,
        static_cast<size_t>(kRatesShare * terms_.memory_bytes / own_.rates_.size())};
    const bool claims = turn.judges && purpose != Purpose::kRelearn;
    if (!claims && !turn.learns) return;
    const Followed followed = claims ? agree_on_followed(period) : Followed();
    const PeriodPass::Terms terms{store_,       terms_.known_good, period,
                                  own_.learnt_, turn.learns,       claims,
                                  followed,     own_.services_,    last_source};
    PeriodPass pass(terms);
    PeriodPass::Counted counted = pass.count(groups, own_.rates_.size() * team_.size());
    // In the first period all fibres are new, which says nothing of rates.
    if (period.tick > 0) {
      const Candidates best = judge_parts(Counts::deal(team_, std::move(counted.by_thread)), turn);
      if (claims) claim(pass, best, followed, purpose == Purpose::kClose);
      if (turn.learns) {
        team_.sum(counted.births_by_port);
        own_.ports_.learn(counted.births_by_port);
        own_.services_.clear();
        for (const auto& [callers, target] : best.services) own_.services_.insert(target);
      }
    }
    if (!turn.learns) return;
    own_.learnt_.push_back(period);
    if (own_.learnt_.size() > FibreMemory::kTicks) own_.learnt_.erase(own_.learnt_.begin());
  }

 private:
  Followed agree_on_followed(const Period& period) {
    Followed followed = tracker_.bursts(period.start);
    if (followed.size() > kMostFollowed) followed.resize(kMostFollowed);
    return team_.agree(followed);
  }

  Candidates judge_parts(std::vector<std::vector<Counts::Part>> pieces, Rates::Turn turn) {
    std::vector<Candidates> by_part(pieces.size());
    parallel_for(pieces.size(), [&](size_t i, int /*slot*/) {
      by_part[i] = judge(joined(std::move(pieces[i])), own_.ports_, turn, own_.rates_[i]);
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

  void claim(PeriodPass& pass, const Candidates& best, const Followed& followed, bool is_closed) {
    std::vector<Candidate> candidates = best.bursts;
    candidates.insert(candidates.end(), best.fibres.begin(), best.fibres.end());
    std::ranges::stable_partition(candidates, &Candidate::is_outlier);
    Claims claims = reduce(team_, pass.claim(candidates),
                           [](Claims& sum, Claims more) { sum.add(std::move(more)); });
    if (!claims.blocks.empty() &&
        claims.blocks.rbegin()->first.first >= followed.size() + candidates.size()) {
      throw Error(Code::kCorrupt, "a worker has claims of no anchor");
    }
    tracker_.add(sightings_of(std::move(claims), followed, candidates), is_closed);
  }

  Detector& own_;
  Team& team_;
  const tensor::CellStore& store_;
  const Terms& terms_;
  Tracker& tracker_;
};

Detector::Result Detector::search(Team& team, const tensor::CellStore& store, const Result& listed,
                                  const Terms& terms) {
  const uint64_t seconds = period_seconds(terms.bin_seconds);

  // The cells of each period, and the most that any worker has of it for each byte of its memory.
  using Census = std::map<uint64_t, std::pair<uint64_t, double>>;
  Census census;
  for (const auto [start, cells] : cells_by_period(store, seconds))
    census[start] = {cells, static_cast<double>(cells) / terms.memory_bytes};
  census = reduce(team, census, [](Census& sum, const Census& more) {
    for (const auto& [start, it] : more)
      sum[start] = {sum[start].first + it.first, std::max(sum[start].second, it.second)};
  });
  Agenda::Situation now{
      .listed = listed.progress, .known_good = terms.known_good_digest, .period_seconds = seconds};
  if (!learnt_.empty()) now.learnt = learnt_.back().start;
  std::map<uint64_t, uint64_t> last_sources;
  for (const auto& [start, it] : census) {
    now.cells[start] = it.first;
    const double share = kPassShare / (PeriodPass::kCellBytes * it.second);
    if (share < 1) last_sources[start] = static_cast<uint64_t>(std::ldexp(share, 63)) << 1;
  }
  Agenda agenda;
  std::tie(agenda, last_sources) = team.agree(std::pair(Agenda::of(now), last_sources));

  if (agenda.starts_anew) *this = {};
  rates_.resize(Counts::parts_of_member(team.size()));
  Tracker tracker(team.is_root() ? listed.patterns : Patterns(), seconds, terms.limits);
  tracker.forget_open();
  if (agenda.judges_again && agenda.closing.size() > kSettlingTicks)
    tracker.forget_from(agenda.closing[kSettlingTicks]);

  using enum Search::Purpose;
  std::vector<Period> coming;
  std::vector<Search::Purpose> purposes;
  for (const auto& [starts, purpose] :
       {std::pair(&agenda.relearnt, kRelearn), {&agenda.closing, kClose}, {&agenda.open, kLook}}) {
    for (const uint64_t start : *starts) {
      const uint32_t first = learnt_.empty() ? 0 : learnt_.back().tick + 1;
      coming.push_back({start, seconds, static_cast<uint32_t>(first + coming.size())});
      purposes.push_back(purpose);
    }
  }
  // An open period is judged against those that have been learnt.
  const size_t to_learn = coming.size() - agenda.open.size();
  if (to_learn == 0 && learnt_.empty()) coming.clear();
  const uint64_t window =
      terms.window_bins > 0 ? terms.window_bins * terms.bin_seconds / seconds : UINT64_MAX;
  const auto groups = memories_.prepare(store, learnt_, std::span(coming).first(to_learn), window,
                                        kFibresShare * terms.memory_bytes);
  Search search(*this, team, store, terms, tracker);
  for (size_t i = 0; i < coming.size(); ++i) {
    if (purposes[i] == kLook && learnt_.back().tick + 1 < kSettlingTicks) break;
    const auto last = last_sources.find(coming[i].start);
    search.read(coming[i], purposes[i], groups,
                last != last_sources.end() ? last->second : UINT64_MAX);
  }
  if (!team.is_root()) return {};
  const Progress progress = agenda.outcome(now);
  return {std::move(tracker).finish(progress.newest(), terms.known_good), progress};
}

size_t Detector::bytes() const {
  size_t sum = memories_.bytes();
  for (const Rates& it : rates_) sum += it.bytes();
  return sum;
}

}  // namespace tidecp::patterns
