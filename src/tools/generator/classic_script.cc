#include <algorithm>
#include <utility>

#include "tools/generator/classic_cast.h"
#include "tools/generator/classic_cells.h"

namespace tidecp::generator {
namespace {

constexpr double kEchoShare = 0.005;  // Late entries that hit old cells.

class ClassicScript : public Script {
 public:
  explicit ClassicScript(const Spec& spec) : campaigns_(classic_cast(spec)) {
    for (uint64_t hour = 0; hour < spec.hours; ++hour) {
      hours_.push_back(plan(hour, first_entry_of(spec, hour + 1) - first_entry_of(spec, hour)));
    }
  }

  const std::vector<Campaign>& campaigns() const override { return campaigns_; }
  std::vector<Lane> lanes(uint64_t bin) const override { return hours_.at(bin); }

 private:
  // Repeats cells of the largest service of the hour before.
  Lane echo(uint64_t entries) const {
    Lane lane = *std::ranges::max_element(hours_.back(), {}, [](const Lane& other) {
      return other.campaign->kind == Kind::kService && other.earlier == 0 ? other.entries : 0;
    });
    lane.earlier += std::exchange(lane.fresh, 0);
    lane.entries = lane.earlier == 0 ? 0 : kEchoShare * entries;
    return lane;
  }

  std::vector<Lane> plan(uint64_t hour, uint64_t left) const {
    std::vector<Lane> lanes;
    if (hour > 0 && !hours_.back().empty() && left > 0)
      left -= lanes.emplace_back(echo(left)).entries;
    for (const Campaign& campaign : campaigns_) {
      if (!campaign.is_active(hour) || left == 0) continue;
      const bool takes_rest = &campaign == &campaigns_.back();
      uint64_t most = std::max<uint64_t>(1, left / (1 + campaign.repeats));
      if (!is_planted(campaign.kind) && !takes_rest) most = std::min(most, campaign.cells);
      const auto cells = std::make_shared<ClassicCells>(campaign, hour, most);
      const uint64_t entries = takes_rest ? left : cells->cells() * (1 + campaign.repeats);
      lanes.push_back({.campaign = &campaign,
                       .cells = cells,
                       .bin = hour - campaign.lag_hours,
                       .fresh = cells->cells(),
                       .entries = std::min(entries, left)});
      left -= lanes.back().entries;
    }
    return lanes;
  }

  const std::vector<Campaign> campaigns_;
  std::vector<std::vector<Lane>> hours_;
};

}  // namespace

std::unique_ptr<Script> classic_script(const Spec& spec) {
  return std::make_unique<ClassicScript>(spec);
}

}  // namespace tidecp::generator
