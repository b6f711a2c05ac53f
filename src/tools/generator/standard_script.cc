#include <algorithm>
#include <array>
#include <cmath>

#include "tools/generator/standard_cast.h"
#include "tools/generator/standard_cells.h"

namespace tidecp::generator {
namespace {

// Services and noise send a part of each bin's entries late, by one of these numbers of hours.
struct Lateness {
  double share;
  std::array<uint64_t, 8> lags;
};
constexpr Lateness kUsualLateness = {0.0125, {1, 1, 1, 1, 1, 2, 2, 5}};
constexpr Lateness kBackfill = {0.36, {2, 3, 3, 4, 4, 5, 5, 6}};
constexpr uint64_t kLongestLag = 6;

class ListedCells : public Cells {
 public:
  explicit ListedCells(std::vector<Flow> flows) : flows_(std::move(flows)) {}

  size_t size() const { return flows_.size(); }
  Flow operator[](uint64_t cell) const override { return flows_[cell]; }

 private:
  std::vector<Flow> flows_;
};

class StandardScript : public Script {
 public:
  explicit StandardScript(const Spec& spec)
      : spec_(spec),
        lateness_(spec.scenario == Scenario::kDeepBackfill ? kBackfill : kUsualLateness),
        campaigns_(standard_cast(spec)) {}

  const std::vector<Campaign>& campaigns() const override { return campaigns_; }

  std::vector<Lane> lanes(uint64_t bin) const override {
    const uint64_t hour = 3600 / bin_seconds(spec_);
    std::vector<Lane> lanes;
    uint64_t left = entries_in(bin);
    for (const Parts& parts : divided(bin)) send(parts.on_time, left, lanes);
    for (uint64_t lag = 1; lag <= kLongestLag && lag * hour <= bin; ++lag) {
      for (const Parts& parts : divided(bin - lag * hour)) {
        if (parts.lag == lag) send(parts.late, left, lanes);
      }
    }
    const Campaign& rest = campaigns_.back();
    const uint64_t cells = at_least_one(left / (1 + rest.repeats));
    send({&rest, std::make_shared<NoiseCells>(rest, bin, cells), bin, 0, cells, left}, left, lanes);
    return lanes;
  }

 private:
  struct Parts {
    Lane on_time;
    Lane late;
    uint64_t lag = 0;  // In hours. It is zero if nothing is late.
  };

  uint64_t entries_in(uint64_t bin) const {
    return first_entry_of(spec_, bin + 1) - first_entry_of(spec_, bin);
  }

  static void send(Lane lane, uint64_t& left, std::vector<Lane>& lanes) {
    shorten(lane, left);
    // A late lane can repeat earlier cells from its first entry on.
    if (lane.order == Order::kEven && lane.earlier == 0 && 2 * lane.fresh >= lane.entries) {
      lane.order = Order::kRandom;
    }
    if (lane.entries > 0) lanes.push_back(std::move(lane));
  }

  // Takes the lane's entries from those that are left, which in a tiny stream may be too few.
  static void shorten(Lane& lane, uint64_t& left) {
    lane.entries = std::min(lane.entries, left);
    lane.fresh = std::min(lane.fresh, lane.entries);
    left -= lane.entries;
  }

  // All that a campaign has for a bin, whenever it is sent.
  Lane whole(const Campaign& campaign, uint64_t bin) const {
    Lane lane{.campaign = &campaign, .bin = bin};
    if (campaign.listing != nullptr) {
      const auto cells = std::make_shared<ListedCells>(campaign.listing(campaign, bin));
      lane.cells = cells;
      lane.fresh = lane.entries = cells->size();
      return lane;
    }
    const uint64_t seconds = bin_seconds(spec_);
    const uint64_t block = BlockCells::size(campaign);
    if (campaign.period != 0) {
      const uint64_t calls =
          (bin + 1) * seconds / campaign.period - bin * seconds / campaign.period;
      const double stray =
          campaign.jitter * std::sqrt(calls) * campaign.dice[~bin][0].between(-1, 1);
      lane.cells = std::make_shared<BlockCells>(campaign, bin, 0);
      lane.fresh = block;
      lane.entries = block * std::lround(calls + stray);
      lane.order = Order::kInTurn;
      return lane;
    }
    if (campaign.kind == Kind::kService) {
      const Campaign& next = *std::next(&campaign);
      const auto cells = std::make_shared<ServiceCells>(
          campaign, next.overlap.destinations > 0 ? &next : nullptr, bin, bin * seconds / 3600);
      lane.cells = cells;
      lane.fresh = campaign.density * cells->size();
    } else if (is_planted(campaign.kind)) {
      const uint64_t age = bin - campaign.first_bin;
      const uint64_t life = campaign.end_bin - campaign.first_bin;
      lane.cells = std::make_shared<BlockCells>(campaign, bin, block * age / life);
      lane.fresh = block * (age + 1) / life - block * age / life;
    } else {
      lane.cells = std::make_shared<NoiseCells>(campaign, bin, campaign.cells);
      lane.fresh = campaign.cells;
    }
    lane.entries = lane.fresh * (1 + campaign.repeats);
    return lane;
  }

  // The late part continues the other: it adds the last cells, and repeats any.
  std::vector<Parts> divided(uint64_t bin) const {
    std::vector<Parts> all;
    uint64_t left = entries_in(bin);
    for (const Campaign& campaign : campaigns_) {
      if (!campaign.is_active(bin) || &campaign == &campaigns_.back()) continue;
      Parts& parts = all.emplace_back(Parts{.on_time = whole(campaign, bin)});
      Lane& on_time = parts.on_time;
      if (campaign.kind == Kind::kService || !is_planted(campaign.kind)) {
        Dice dice = campaign.dice[~bin][1];
        const double rounding = dice.between(0, 1);
        parts.lag = lateness_.lags[(all.size() + spec_.seed) % lateness_.lags.size()];
        parts.late = on_time;
        parts.late.fresh = lateness_.share * on_time.fresh + rounding;
        parts.late.entries = lateness_.share * on_time.entries + rounding;
        on_time.fresh -= parts.late.fresh;
        on_time.entries -= parts.late.entries;
      }
      if (on_time.fresh == 0) on_time.entries = 0;
      shorten(on_time, left);
      parts.late.earlier = on_time.fresh;
      if (parts.late.earlier + parts.late.fresh == 0) parts.lag = 0;
    }
    return all;
  }

  const Spec spec_;
  const Lateness lateness_;
  const std::vector<Campaign> campaigns_;
};

}  // namespace

std::unique_ptr<Script> standard_script(const Spec& spec) {
  return std::make_unique<StandardScript>(spec);
}

}  // namespace tidecp::generator
