#include "findings/rules/moving.h"

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "findings/sites.h"

namespace tidecp::findings {
namespace {

using Group = std::vector<const Track*>;

// Other callers will rule some candidates out, so a worker sends more than the root considers.
constexpr size_t kMostSent = 2 * kPolicy.most_candidate_addresses;

bool is_plain_timer(const Track& track, uint64_t bin_seconds) {
  const std::optional<Timer> own = timer_of(track.beats, bin_seconds);
  return own && own->bits >= static_cast<double>(track.beats.size());
}

// A fibre that is plainly a timer by itself is a beacon of its own.
bool is_candidate(const Track& track, uint64_t bin_seconds) {
  return may_be_moving(track.beats.size(), track.flows()) &&
         (track.is_listed || track.beats.size() < kPolicy.bins_of_own_timer ||
          !is_plain_timer(track, bin_seconds));
}

// The candidates on each port, at each site. Those with the most flows come first.
std::vector<Group> groups_of(Key source, std::span<const Track> tracks, uint64_t bin_seconds) {
  std::map<std::pair<Key, uint64_t>, Group> by_port;
  for (const Track& track : tracks) {
    if (is_candidate(track, bin_seconds))
      by_port[{track.port, site_of(source, track.destination)}].push_back(&track);
  }
  std::vector<Group> groups;
  for (Group& group : std::views::values(by_port)) {
    std::ranges::sort(group, {},
                      [](const Track* it) { return std::pair(-it->flows(), it->destination); });
    groups.push_back(std::move(group));
  }
  return groups;
}

// The parts of a group to search, if a search takes only so many tracks. No cell of a beacon is
// heavier than its level, so for each doubling of that one part has the first of the tracks that
// stay below it. Neither heavier sessions nor slighter calls then take the beacon's places.
std::vector<Group> shortlists_of(const Group& group, size_t most) {
  if (group.size() <= kPolicy.most_addresses) return {group};
  std::vector<double> peaks;
  for (const Track* it : group)
    peaks.push_back(std::ranges::max(it->beats, {}, &Beat::flows).flows);
  std::vector<Group> lists;
  for (double ceiling = kPolicy.least_ceiling, top = std::ranges::max(peaks);; ceiling *= 2) {
    Group list;
    for (size_t i = 0; i < group.size() && list.size() < most; ++i) {
      if (peaks[i] <= ceiling) list.push_back(group[i]);
    }
    if (!list.empty() && (lists.empty() || list != lists.back())) lists.push_back(std::move(list));
    if (ceiling >= top) return lists;
  }
}

// Those that are on any of a worker's shortlists.
void add_likeliest(const Group& group, std::vector<Track>& tracks) {
  std::set<const Track*> listed;
  for (const Group& list : shortlists_of(group, kMostSent)) listed.insert(list.begin(), list.end());
  for (const Track* track : group) {
    if (listed.contains(track)) tracks.push_back(*track);
  }
}

Beats sum_of(const Group& group) {
  std::map<uint64_t, double> by_bin;
  for (const Track* track : group) {
    for (const Beat& beat : track->beats) by_bin[beat.bin] += beat.flows;
  }
  Beats sum;
  for (const auto& [bin, flows] : by_bin) sum.push_back({bin, flows});
  return sum;
}

// Adds a track's flows, or with a sign of -1 takes them out.
Beats changed(const Beats& sum, const Track& track, double sign) {
  Beats next;
  auto own = track.beats.begin();
  for (Beat beat : sum) {
    while (own != track.beats.end() && own->bin < beat.bin) next.push_back(*own++);
    if (own != track.beats.end() && own->bin == beat.bin) beat.flows += sign * own++->flows;
    if (beat.flows > 0) next.push_back(beat);
  }
  next.insert(next.end(), own, track.beats.end());
  return next;
}

// Of the counts in all bins between the first and the last, with flows or not.
struct Moments {
  double bins = 0;
  double mean = 0;
  double variance = 0;
};

// Some of a group's tracks, and how good a timer their sum is by some measure.
class Choice {
 public:
  using Measure = double (*)(const Moments&, size_t tracks);

  Choice(Group group, uint64_t bin_seconds)
      : chosen_(std::move(group)), sum_(sum_of(chosen_)), bin_seconds_(bin_seconds) {}

  const Group& chosen() const { return chosen_; }
  double merit(Measure measure) const { return merit_of(sum_, chosen_.size(), measure); }

  // The best of the choices that differ from this in one of these tracks.
  Choice best_step(const Group& tracks, Measure measure) const {
    const auto sign = [&](const Track* it) { return std::ranges::count(chosen_, it) > 0 ? -1 : 1; };
    std::vector<double> merits;
    for (const Track* it : tracks)
      merits.push_back(merit_of(changed(sum_, *it, sign(it)), chosen_.size() + sign(it), measure));
    const Track* best = tracks[std::ranges::max_element(merits) - merits.begin()];
    Choice next = *this;
    next.sum_ = changed(sum_, *best, sign(best));
    if (std::erase(next.chosen_, best) == 0) next.chosen_.push_back(best);
    return next;
  }

 private:
  double merit_of(const Beats& sum, size_t tracks, Measure measure) const {
    if (sum.size() < kPolicy.moving_bins) return -HUGE_VAL;
    const double bins = static_cast<double>(sum.back().bin - sum.front().bin) / bin_seconds_ - 1;
    double flows = 0;
    double squares = 0;
    for (const Beat& beat : std::span(sum).subspan(1, sum.size() - 2)) {
      flows += beat.flows;
      squares += beat.flows * beat.flows;
    }
    return measure({bins, flows / bins, (squares * bins - flows * flows) / (bins * bins)}, tracks);
  }

  Group chosen_;
  Beats sum_;
  uint64_t bin_seconds_;
};

// It takes out the most erratic track again and again, by either of two measures, and then improves
// the best of those choices a track at a time. Each track must add a bit of evidence. It returns
// the choice, with its bits.
std::pair<Group, double> steadiest_part(const Group& group, uint64_t bin_seconds) {
  const Choice::Measure calm = [](const Moments& it, size_t) { return -it.variance / it.mean; };
  const Choice::Measure flat = [](const Moments& it, size_t) { return -it.variance; };
  const Choice::Measure bits = [](const Moments& it, size_t tracks) {
    return (it.bins - 1) * bits_of_counts(it.mean, it.variance) - static_cast<double>(tracks);
  };
  const Choice all(group, bin_seconds);
  Choice best = all;
  for (const Choice::Measure measure : {calm, flat}) {
    for (Choice rest = all; rest.chosen().size() > 1 && std::isfinite(rest.merit(measure));) {
      rest = rest.best_step(rest.chosen(), measure);
      if (rest.merit(bits) > best.merit(bits)) best = rest;
    }
  }
  for (Choice next = best.best_step(group, bits); next.merit(bits) > best.merit(bits);)
    best = std::exchange(next, next.best_step(group, bits));
  return {best.chosen(), best.merit(bits) + static_cast<double>(best.chosen().size())};
}

std::optional<MovingTimer> timer_among(const Group& group, uint64_t bin_seconds) {
  if (group.size() < 2) return std::nullopt;
  const Beats sum = sum_of(group);
  const std::optional<Timer> timer = timer_of(sum, bin_seconds);
  if (!timer || sum.size() < kPolicy.moving_bins || timer->bits < kPolicy.moving_bits)
    return std::nullopt;
  // A few large transfers at odd times are no timer, however alike they are.
  const uint64_t span = (sum.back().bin - sum.front().bin) / bin_seconds + 1;
  if (2 * sum.size() <= span && sum.size() < 2 * group.size()) return std::nullopt;
  // Young timers that run side by side must not be joined, since they would stay so.
  const auto stands_alone = [&](const Track* it) {
    return !it->is_listed && it->beats.size() >= kPolicy.steady_share * sum.size() &&
           is_plain_timer(*it, bin_seconds);
  };
  if (std::ranges::all_of(group, stands_alone)) return std::nullopt;
  MovingTimer moving{{}, group.front()->port, *timer};
  for (const Track* track : group)
    moving.addresses.push_back(
        {track->destination, track->flows(), bins_of(track->beats, bin_seconds)});
  std::ranges::sort(moving.addresses, {}, &Beacon::Address::host);
  moving.timer.caller.bins = bins_of(sum, bin_seconds);
  moving.timer.caller.is_probe = false;
  return moving;
}

}  // namespace

void Addresses::keep_likeliest(Key source, uint64_t bin_seconds) {
  std::vector<Track> likeliest;
  for (const Group& group : groups_of(source, all, bin_seconds)) add_likeliest(group, likeliest);
  all = std::move(likeliest);
}

std::vector<Track> moving_candidates(Key source, std::span<const Track> tracks,
                                     uint64_t bin_seconds) {
  std::vector<Track> candidates;
  const auto is_promising = [&](const Group& list) {
    if (list.size() < 2) return false;
    const auto [part, bits] = steadiest_part(list, bin_seconds);
    return bits >= kPolicy.moving_bits / 2 || timer_among(part, bin_seconds);
  };
  for (const Group& group : groups_of(source, tracks, bin_seconds)) {
    if (std::ranges::any_of(shortlists_of(group, kMostSent), is_promising))
      add_likeliest(group, candidates);
  }
  return candidates;
}

std::vector<MovingTimer> moving_timers(Key source, std::span<const Track> candidates,
                                       uint64_t bin_seconds) {
  std::vector<MovingTimer> timers;
  for (const Group& group : groups_of(source, candidates, bin_seconds)) {
    const std::vector<Group> lists = shortlists_of(group, kPolicy.most_candidate_addresses);
    std::optional<MovingTimer> best;
    for (const Group& list : lists) {
      if (list.size() < 2) continue;
      std::optional<MovingTimer> moving =
          timer_among(steadiest_part(list, bin_seconds).first, bin_seconds);
      if (!moving || moving->addresses.size() > kPolicy.most_addresses) continue;
      // Among many ways to choose so many tracks, some give an even sum by chance.
      auto ways = static_cast<double>(lists.size());
      for (size_t i = 0; i < moving->addresses.size(); ++i)
        ways *= static_cast<double>(list.size() - i) / static_cast<double>(i + 1);
      if (moving->timer.bits >= kPolicy.moving_bits + std::log2(ways) &&
          (!best || moving->timer.bits > best->timer.bits)) {
        best = std::move(moving);
      }
    }
    if (best) timers.emplace_back(*std::move(best)).timer.caller.source = source;
  }
  return timers;
}

}  // namespace tidecp::findings
