#include "engine/window/widening.h"

#include <spdlog/spdlog.h>

#include "history/pack_writer.h"

namespace tidecp::engine {
namespace {

// Coding stores a checkpoint up to twice, and as much again must stay free for the next one.
constexpr uint64_t kDiskCopies = 4;

// How far one worker's store may grow.
class Growth {
 public:
  Growth(const Attempt& attempt, const tensor::CellStore& store)
      : attempt_(attempt),
        bytes_(saved_bytes(store)),
        labels_(store.label_count()),
        cells_(store.nonzeros()),
        spare_disk_(
            locked(attempt.env(), [&]() LOCKED { return attempt.site.log.spare_bytes(); })) {}

  bool allows(const tensor::CellStore& store) const {
    const auto beyond = [](uint64_t now, uint64_t before) { return now - std::min(now, before); };
    const uint64_t labels = beyond(store.label_count(), labels_);
    const intake::Holdings more{
        .cell_bytes = beyond(saved_bytes(store), bytes_),
        .packed_row_bytes = labels * attempt_.settings.rank * sizeof(float) / 2,
        .labels = labels,
        .rows = labels,
        .cells = beyond(store.nonzeros(), cells_)};
    return kDiskCopies * more.cell_bytes <= spare_disk_ &&
           locked(attempt_.env(), [&] { return attempt_.site.may_widen_by(more); });
  }

 private:
  static uint64_t saved_bytes(const tensor::CellStore& store) {
    return store.bytes() - store.cached_bytes();
  }

  const Attempt& attempt_;
  const uint64_t bytes_;
  const uint64_t labels_;
  const uint64_t cells_;
  const uint64_t spare_disk_;
};

// On the root. The packs of those times are about to go, so their components get packs of their
// own.
void set_components_aside(const Attempt& attempt, const ledger::HistoryView& view) {
  Env& env = attempt.env();
  const uint32_t protocol = locked(env, [&]() LOCKED { return attempt.state().roster.protocol(); });
  history::Archive& archive = attempt.site.archive;
  SoloTeam team(attempt.self());
  history::PackWriter writer(env, attempt.site.objects, team, archive.policy(), protocol);
  for (const ledger::Pack& pack : view.packs) {
    if (pack.files == 0) continue;
    const std::vector<history::KeptModel> models = archive.models({.packs = {pack}});
    if (!models.empty()) writer.write(pack.times, models, [](history::PackWriter::AddFile) {});
  }
  env.locked([&]()
                 LOCKED { attempt.site.ledger.propose(ledger::Repack{.packs = writer.packs()}); });
}

}  // namespace

// Only reading tells how many labels some bins have. So it tries all of them at once, and after
// each failure half as many.
std::optional<uint64_t> take_cells_back(const Attempt& attempt, Team& team, uint64_t wanted,
                                        bool is_last_try, Share& share) {
  const auto held = locked(attempt.env(), [&]() LOCKED {
    attempt.insist_on_current();
    return team.is_root() ? attempt.site.archive.hold(*attempt.state().latest()) : nullptr;
  });
  const ledger::HistoryView view =
      team.agree(held ? held->within({.first = {0, wanted}}) : ledger::HistoryView());
  if (view.empty()) return wanted;

  const uint64_t width = attempt.settings.schema.bin_seconds();
  const uint64_t first = view.periods().front().first.low / width;
  uint64_t start = share.window_start->low / width;
  // Copies of a store share its labels until they shed some, so the others are spared these tries.
  share.store.shed_all_dead_labels();
  const Growth growth(attempt, share.store);
  for (uint64_t bins = start - first; bins > 0; bins = std::min(bins, start - first)) {
    const tensor::Times times{{0, (start - bins) * width}, {0, start * width - 1}};
    tensor::CellStore wider = share.store;
    const auto fits = [&] { return growth.allows(wider); };
    std::array<double, 2> failures{};
    auto& [too_full, unreadable] = failures;
    try {
      too_full =
          attempt.site.archive.add_to(wider, view.within(times), fits, share.through) ? 0 : 1;
    } catch (const Error& error) {
      attempt.env().locked([&]() LOCKED { attempt.insist_on_current(); });
      spdlog::warn("could not read the history's bins: {}", error.what());
      unreadable = 1;
    }
    team.sum(failures);  // So the root also holds the view until all have read it.
    if (too_full + unreadable == 0) {
      share.store = std::move(wider);
      start -= bins;
    } else {
      share.store.shed_all_dead_labels();
      if (unreadable > 0 && !is_last_try) return std::nullopt;
      bins /= 2;
    }
  }
  bool are_kept = true;
  try {
    if (team.is_root()) set_components_aside(attempt, view.within({.first = {0, start * width}}));
  } catch (const Error& error) {
    spdlog::warn("could not keep the components of the history's bins: {}", error.what());
    are_kept = false;
  }
  if (!team.agree(are_kept)) return std::nullopt;
  share.unchecked = {};
  share.model = cp::distrust(share.model);
  return start == first ? wanted : start * width;
}

}  // namespace tidecp::engine
