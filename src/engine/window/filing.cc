#include "engine/window/filing.h"

#include <spdlog/spdlog.h>

#include "history/pack_writer.h"

namespace tidecp::engine {
namespace {

using history::CellsByTime;
using history::KeptModel;

// What some workers have of the tensor's bins and of the model. Columns are as they are stored.
struct Excerpt {
  CellsByTime cells;
  std::map<Key, std::vector<float>> bin_rows;
  std::vector<std::vector<factors::Strong>> top;  // By column, and then by each mode but the last.

  void add(Excerpt other) {
    for (const auto& [time, count] : other.cells) cells[time] += count;
    bin_rows.merge(other.bin_rows);
    for (size_t list = 0; list < top.size(); ++list) {
      std::ranges::copy(other.top.at(list), std::back_inserter(top[list]));
      factors::keep_strongest(top[list], KeptModel::kLabels);
    }
  }
};

// Collective. Only the root's result means anything.
Excerpt gather_excerpt(Team& team, const Share& share) {
  const factors::Rows& rows = model_to_keep(share).rows;
  const int time = share.store.modes() - 1;
  Excerpt mine{share.store.nonzeros_by_time()};
  for (const Key bin : rows.all(time).keys) mine.bin_rows[bin] = *rows.find(time, bin);
  for (size_t column = 0; column < rows.width(); ++column) {
    for (int mode = 0; mode < time; ++mode)
      mine.top.push_back(rows.top(mode, column, KeptModel::kLabels));
  }
  const Bytes all = team.reduce(wire::encode(mine), [&](const Bytes& earlier, const Bytes& later) {
    auto sum = wire::decode<Excerpt>(earlier);
    sum.add(wire::decode<Excerpt>(later));
    return wire::encode(sum);
  });
  return team.is_root() ? wire::decode<Excerpt>(all) : Excerpt();
}

KeptModel keep_model(const cp::Summary& summary, const Excerpt& excerpt) {
  const cp::Description description = cp::describe(summary);
  KeptModel model{description.fit};
  for (size_t column = 0; column < description.components.size(); ++column) {
    const auto& [id, weight, scales] = description.components[column];
    if (id == cp::kNoComponent) continue;
    const size_t modes = scales.size() - 1;
    auto& top = model.components.emplace_back(KeptModel::Component{id, weight}).top;
    top.resize(modes);
    for (size_t mode = 0; mode < modes; ++mode) {
      for (const auto& [label, value] : excerpt.top.at(column * modes + mode)) {
        top[mode].push_back({label, value * scales[mode]});
      }
    }
    for (const auto& [bin, row] : excerpt.bin_rows) {
      model.bins[bin].push_back(row.at(column) * scales.back());
    }
  }
  return model;
}

// Bins that have left the window before keep the components that they had then, if those are
// readable.
KeptModel without_kept_bins(const Attempt& attempt, KeptModel model, tensor::Times times) {
  const ledger::HistoryView view =
      locked(attempt.env(), [&]() LOCKED { return attempt.state().history.parts.within(times); });
  try {
    for (const KeptModel& kept : attempt.site.archive.models(view)) {
      for (const auto& [bin, row] : kept.bins) model.bins.erase(bin);
    }
  } catch (const Error& error) {
    spdlog::warn("could not read the components of some bins: {}", error.what());
  }
  return model;
}

// What the root tells the others of a filing.
struct Begun {
  std::optional<uint64_t> first;
  uint64_t block_seconds = 0;
  uint64_t filed_until = 0;
};

// On the root, with the lock. Returns the first time to file, unless the ledger declines.
std::optional<uint64_t> begin_filing(const Attempt& attempt, const ledger::BeginFiling& begin,
                                     std::optional<uint64_t> stored_end) LOCKED {
  try {
    attempt.site.ledger.propose(begin);
    if (stored_end) attempt.site.ledger.propose(ledger::EndHistory{*stored_end});
  } catch (const Error& error) {
    spdlog::warn("could not begin to add bins to the history: {}", error.what());
  }
  const ledger::HistoryBook& book = attempt.state().history;
  if (!book.filing || book.filing->begun != begin) return std::nullopt;
  return std::max(book.span->end, book.wanted_start(attempt.state()));
}

// Collective. How many cells most disks have room for. A pack is written around the others.
uint64_t cells_with_room(const Attempt& attempt, Team& team) {
  std::vector<uint64_t> rooms =
      team.gather(history::cells_with_room(attempt.env().disk(), attempt.site.archive.policy()));
  std::ranges::sort(rooms);
  return team.agree(team.is_root() ? rooms[(rooms.size() - 1) / 2] * rooms.size() : 0);
}

// How far a filing gets with room for so many cells. The bins before `first` need none, since they
// expire. It always gets past one bin.
uint64_t end_within_room(const CellsByTime& cells, uint64_t first, uint64_t end, uint64_t room) {
  uint64_t written = 0;
  for (const auto& [time, count] : cells) {
    if (time.low >= first) written += count;
    if (written > room && time != cells.begin()->first) return std::min(time.low, end);
  }
  return end;
}

}  // namespace

bool file_cells(const Attempt& attempt, Team& team, Share share, uint64_t end,
                std::optional<uint64_t> stored_end) {
  Env& env = attempt.env();
  const history::Policy& policy = attempt.site.archive.policy();
  ledger::BeginFiling begin{attempt.number, share.through, end, !stored_end};
  const auto [first, block, filed] = team.agree(locked(env, [&]() LOCKED {
    const auto chosen = team.is_root() ? begin_filing(attempt, begin, stored_end) : std::nullopt;
    const ledger::State& state = attempt.state();
    return Begun{chosen, history::block_seconds(state, policy),
                 chosen ? state.history.span->end : 0};
  }));
  if (!first) return false;

  const Excerpt excerpt = gather_excerpt(team, share);
  const std::vector models{
      team.is_root() ? without_kept_bins(attempt, keep_model(model_to_keep(share).summary, excerpt),
                                         {{0, filed}, {0, end - 1}})
                     : KeptModel()};
  // The snapshot keeps alive what the rounds have replaced since, so it lets go of all that it can.
  share.model = {};
  share.unchecked = {};
  CellsByTime leaving = team.agree(excerpt.cells);
  leaving.erase(leaving.begin(), leaving.lower_bound({0, filed}));
  begin.end = end_within_room(leaving, *first, end, cells_with_room(attempt, team));
  // The first record has told the history where its traffic ends, and a second does not undo that.
  const auto begin_again = [&]() LOCKED { return begin_filing(attempt, begin, {}) == first; };
  if (begin.end < end && !team.agree(team.is_root() && locked(env, begin_again))) return false;
  leaving.erase(leaving.lower_bound({0, begin.end}), leaving.end());
  leaving.erase(leaving.begin(), leaving.lower_bound({0, *first}));

  const uint32_t protocol = locked(env, [&]() LOCKED { return attempt.state().roster.protocol(); });
  history::PackWriter writer(env, attempt.site.objects, team, policy, protocol,
                             [&]() LOCKED { attempt.insist_on_current(); });
  try {
    for (const CellsByTime& bins : history::cut_into_packs(leaving, block, policy)) {
      writer.write(history::times_of(bins), models,
                   [&](history::PackWriter::AddFile add) { add(share.store); });
    }
    if (!team.is_root()) return true;
    env.locked(
        [&]() LOCKED { attempt.site.ledger.propose(ledger::EndFiling{begin, writer.packs()}); });
    if (!leaving.empty()) {
      spdlog::info("added {} bins with {} cells to the history", leaving.size(),
                   history::total(leaving));
    }
    return true;
  } catch (const Error& error) {
    env.locked([&]() LOCKED { attempt.insist_on_current(); });
    if (team.is_root()) spdlog::warn("could not add bins to the history: {}", error.what());
    return false;
  }
}

}  // namespace tidecp::engine
