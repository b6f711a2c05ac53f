#include "tools/study/replay.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <ctime>
#include <thread>

#include "cp/gate.h"
#include "cp/update/owed.h"
#include "factors/redeal.h"

namespace tidecp::study {
namespace {

void operator+=(Cost& total, const Cost& more) {
  total.calls += more.calls;
  total.cpu_seconds += more.cpu_seconds;
  total.traffic.bytes += more.traffic.bytes;
  total.traffic.collectives += more.traffic.collectives;
}

// Watches how far the heap rises above its size at the start.
class HeapWatch {
 public:
  double rise() const { return peak_ - start_; }

 private:
  static double heap() {
    const struct mallinfo2 usage = mallinfo2();
    return usage.uordblks + usage.hblkhd;
  }

  const double start_ = heap();
  std::atomic<double> peak_ = start_;
  std::jthread watcher_{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(50)))
      peak_ = std::max(peak_.load(), heap());
  }};
};

}  // namespace

Replay::Replay(const Setup& setup) : setup_(setup) {
  const std::vector<NodeId> nodes = first_nodes(setup.members);
  placement_ = partition::Placement::even(nodes, 1);
  for (size_t i = 0; i < setup.members; ++i) {
    members_.push_back({{setup.settings.modes, setup.values}, cp::empty_model(setup.settings)});
  }
}

void Replay::ingest(const tensor::Entries& batch) {
  const Member& root = members_[0];
  const double urgency = cp::flush_urgency(root.model);
  if (!root.flushed && urgency >= 1) start_flush();
  if (root.flushed && (costs_.rounds.calls >= flush_round_ || urgency > cp::kFlushOverdue)) {
    finish_flush();
  }
  round(batch);
  if (refreshing_ && costs_.rounds.calls >= due_round_ && costs_.entries >= due_entries_) {
    finish_refresh();
  }
  if (refreshing_ && cp::need(summary()) == cp::Need::kRefreshNow) check();
  costs_.waits += cp::need(summary()) == cp::Need::kRefreshNow;
  while (cp::need(summary()) == cp::Need::kRefreshNow) {
    if (!refreshing_) start_refresh();
    finish_refresh();
  }
  if (!refreshing_ && (cp::need(summary()) == cp::Need::kRefreshSoon || must_expire())) {
    start_refresh();
  }
}

void Replay::store(const tensor::Entries& batch) {
  tensor::Entries kept(batch.modes());
  for (size_t i = 0; i < batch.size(); ++i) {
    if (batch.keys.back()[i] < window_start_) continue;
    bins_.insert(batch.keys.back()[i]);
    std::array<Key, kMaxModes> cell;
    for (int mode = 0; mode < batch.modes(); ++mode) cell[mode] = batch.keys[mode][i];
    kept.append(std::span(cell).first(batch.modes()), batch.counts[i]);
  }
  const std::vector<tensor::Entries> parts = deal(kept);
  costs_.entries += batch.size();
  costs_.store += run([&](cp::Context context, Member& member) {
    member.recent.push_back(member.store.apply(parts[context.team.seat()]));
    member.store.compact(10 * member.recent.back().pieces());
  });
}

void Replay::load(const tensor::Entries& batch) {
  store(batch);
  for (Member& member : members_) {
    member.model = cp::distrust(member.model);
    member.recent.clear();
  }
}

void Replay::round(const tensor::Entries& batch) {
  store(batch);
  costs_.rounds += run([](cp::Context context, Member& member) {
    const tensor::Cells cells = member.store.cells();
    member.model = cp::absorb(context, member.model, member.recent.back(), &cells);
  });
}

void Replay::start_flush() {
  costs_.flushes += run([](cp::Context context, Member& member) {
    const tensor::Cells cells = member.store.cells();
    member.model = cp::ready_for_flush(context.settings, member.model);
    member.flushed = cp::flush(context, member.model, &cells);
  });
  flush_round_ = costs_.rounds.calls + setup_.lag_rounds;
}

void Replay::catch_up_flush() {
  run([](cp::Context context, Member& member) {
    member.flushed = cp::catch_up_flush(context, member.flushed.value(), member.model);
  });
}

void Replay::finish_flush() {
  Cost cost = run([](cp::Context context, Member& member) {
    auto joined = cp::join(context, *std::exchange(member.flushed, {}), member.model);
    if (joined) member.model = *std::move(joined);
  });
  cost.calls = 0;
  costs_.flushes += cost;
}

void Replay::seal() {
  for (auto bin = bins_.lower_bound(first_unsealed_); bin != bins_.end(); ++bin) {
    if (first_unsealed_ = *bin; std::next(bin) == bins_.end()) break;
    run([&](cp::Context /*context*/, Member& member) {
      const auto file = std::make_shared<sealed::MemoryFile>();
      const auto reader = std::make_shared<sealed::Reader>(
          file, sealed::write_file(*file, member.store, {*bin, *bin}));
      member.store.seal(reader, 0);
      const auto& pages = reader->directory().pages;
      member.files.push_back({file, pages.empty() ? 0 : pages.back().part.end()});
    });
  }
  for (Member& member : members_) {
    for (const SealedBin& bin : member.files) bin.file->read_bytes = 0;
  }
}

double Replay::passes_over_files() const {
  double read = 0;
  double held = 0;
  for (const Member& member : members_) {
    for (const SealedBin& bin : member.files) {
      read += bin.file->read_bytes;
      held += bin.page_bytes;
    }
  }
  return held > 0 ? read / held : 0;
}

void Replay::start_refresh() {
  const bool expiring = must_expire();
  while (must_expire()) window_start_ = *bins_.erase(bins_.begin());
  if (const cp::Model& model = members_[0].model; !expiring && cp::can_check(model)) {
    check();
    if (model.watch->refresh == cp::Urgency::kNone && cp::need(summary()) == cp::Need::kNothing) {
      for (Member& member : members_) {
        member.recent.clear();
        member.checked = 0;
      }
      return;
    }
  }
  if (setup_.seals) seal();
  std::optional<HeapWatch> heap;
  if (spdlog::should_log(spdlog::level::debug)) heap.emplace();
  const Cost cost = run([&](cp::Context context, Member& member) {
    const uint64_t seed = mix(setup_.seed) + costs_.rounds.calls;
    if (expiring) {
      tensor::CellStore kept = member.store;
      kept.drop_before(window_start_);
      const auto expired = [&] {
        tensor::CellStore old = member.store;
        old.keep_times({.last = {window_start_.high, window_start_.low - 1}});
        return old.cells();
      };
      member.refreshed =
          cp::refresh_after_expiry(context, member.model, kept.cells(),
                                   {window_start_, expired, take_unchecked(member)}, seed);
    } else {
      member.refreshed = cp::full_refresh(context, member.model, member.store.cells(), seed);
    }
    member.settling = take_unchecked(member);
    member.checked = 0;
    member.recent.clear();
  });
  (members_[0].refreshed.value().is_swept ? costs_.sweeps : costs_.expiries) += cost;
  if (heap) {
    spdlog::debug(
        "it took {:.2f} s of processor time for {} cells and {:.0f} MB of memory, read the files "
        "{:.1f} times, and sent {:.0f} MB in {} collectives, for a fit of {:.5f}",
        cost.cpu_seconds, members_[0].refreshed.value().model.summary.nonzeros, heap->rise() / 1e6,
        passes_over_files(), cost.traffic.bytes / 1e6, cost.traffic.collectives,
        cp::fit(members_[0].refreshed.value().model.summary));
  }
  refreshing_ = true;
  due_round_ = costs_.rounds.calls + setup_.lag_rounds;
  due_entries_ = costs_.entries + cost.cpu_seconds * setup_.entries_per_refresh_second;
}

tensor::Cells Replay::take_unchecked(Member& member) const {
  tensor::Cells changes = std::exchange(member.settling, {setup_.settings.modes, setup_.values});
  for (; member.checked < member.recent.size(); ++member.checked)
    changes.append(member.recent[member.checked]);
  return changes;
}

void Replay::check() {
  bool has_looked = false;
  const Cost cost = run([&](cp::Context context, Member& member) {
    const cp::Checked checked =
        cp::check_model(context, member.model, member.store.cells(), take_unchecked(member),
                        mix(setup_.seed) + costs_.rounds.calls);
    member.model = cp::with_check(member.model, checked);
    if (context.team.is_root()) has_looked = checked.has_looked;
  });
  (has_looked ? costs_.looks : costs_.probes) += cost;
}

void Replay::finish_refresh() {
  if (!std::exchange(refreshing_, false)) return;
  costs_.catch_ups += run([&](cp::Context context, Member& member) {
    if (setup_.retained_bins > 0) member.store.drop_before(window_start_);
    member.model = cp::catch_up(context, std::exchange(member.refreshed, {}).value(), member.model,
                                recent(member));
    member.settling = {setup_.settings.modes, setup_.values};
    member.checked = 0;
  });
}

void Replay::place(const partition::Placement& placement) {
  placement_ = placement;
  tensor::Entries all(setup_.settings.modes);
  for (const Member& member : members_) all.append(member.store.cells().entries());
  const std::vector<tensor::Entries> parts = deal(all);
  run([&](cp::Context context, Member& member) {
    member.store = tensor::CellStore(setup_.settings.modes, setup_.values);
    member.store.apply(parts[context.team.seat()]);
    member.model.rows = factors::redeal(context.team, member.model.rows, placement_);
  });
}

cp::Verification Replay::verify(cp::VerifyEffort effort) {
  cp::Verification result;
  run([&](cp::Context context, Member& member) {
    const auto mine = cp::verify(context, member.model, member.store.cells(), effort, ~setup_.seed);
    if (context.team.is_root()) result = mine;
  });
  return result;
}

double Replay::exact_fit() {
  double result = 0;
  run([&](cp::Context context, Member& member) {
    const double mine = cp::exact_fit(context, member.model, member.store.cells());
    if (context.team.is_root()) result = mine;
  });
  return result;
}

RowAccuracy Replay::row_accuracy(int mode) {
  RowAccuracy result;
  run([&](cp::Context context, Member& member) {
    const RowAccuracy mine = measure_rows(context, member.model, member.store.cells(), mode);
    if (context.team.is_root()) result = mine;
  });
  return result;
}

factors::Rows Replay::rows() const {
  factors::Rows all;
  for (const Member& member : members_) all = all.with(member.model.rows);
  return all;
}

Cost Replay::run(absl::FunctionRef<void(cp::Context, Member&)> step) {
  const std::clock_t start = std::clock();
  const Traffic traffic = run_team(members_.size(), [&](Team& team) {
    step({team, placement_, setup_.settings}, members_[team.seat()]);
  });
  return {1, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC, traffic};
}

tensor::Cells Replay::recent(const Member& member) const {
  if (member.recent.empty()) return {setup_.settings.modes, setup_.values};
  return tensor::Cells::concat(member.recent);
}

std::vector<tensor::Entries> Replay::deal(const tensor::Entries& entries) const {
  return entries.scatter(members_.size(), Atom::kFibre,
                         [&](Position at) { return placement_.owner_at(at); });
}

}  // namespace tidecp::study
