#include "engine/save/restore.h"

#include "engine/attempt/tasks.h"
#include "engine/files/saved_files.h"
#include "engine/save/joint_object.h"
#include "tensor/loops.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;
using ledger::Region;
using ledger::Saved;

// Reading, and parts of adopting, leave threads idle. So a few tasks fill each other's gaps.
constexpr size_t kTasks = 4;

// A ReadSegments for those of one checkpoint. It borrows the attempt.
auto reader(const Attempt& attempt) {
  return [&attempt](std::span<const SegmentPlace> segments) {
    attempt.env().locked([&] { attempt.insist_on_current(); });
    if (!segments.front().checkpoint->parts.empty()) {
      return read_parts(attempt.site.objects, segments);
    }
    std::vector<fragments::SegmentRef> in_log;
    for (const auto& [checkpoint, writer, segment] : segments) {
      in_log.push_back({&checkpoint->receipts.at(writer), segment});
    }
    return locked(attempt.env(), [&] { return attempt.site.log.read(in_log); });
  };
}

// Only the first writer's head says anything.
Head read_head(const Attempt& attempt, const Checkpoint& checkpoint) {
  return decode_head(reader(attempt)(std::array{SegmentPlace{&checkpoint}}).front());
}

// What one task restores at a time, into a store of its own.
struct Portion {
  const Saved& saved;
  Region region;
  tensor::CellStore cells;
  Duration done_after{};
};

// Tiles that share a list of keys stay together, or each task would read that list.
std::vector<Portion> divide(std::span<const Saved> checkpoints, const Region& region,
                            const tensor::CellStore& store) {
  std::vector<Portion> portions;
  for (const Saved& saved : checkpoints | std::views::reverse) {
    if (saved.checkpoint.overlay || saved.current.empty()) continue;
    const size_t sharing = saved.checkpoint.tiles_sharing_keys;
    const size_t step = sharing > 0 ? sharing : region.ranges.size();
    for (size_t first = 0; first < region.ranges.size(); first += step) {
      const auto some = tensor::slice(region.ranges, first, step);
      portions.push_back({saved, {region.times, {some.begin(), some.end()}}, store.blank()});
    }
  }
  return portions;
}

void restore(const Attempt& attempt, const Saved& saved, const Region& region,
             tensor::CellStore& store) {
  if (saved.checkpoint.is_sealed()) return attempt.saved_files().attach(saved, region, store);
  adopt_cells(locate_cells({&saved, 1}, region), reader(attempt), store);
}

}  // namespace

RestoreTimes restore_cells(const Attempt& attempt, std::span<const Saved> checkpoints,
                           const Region& region, tensor::CellStore& store) {
  std::vector<Portion> portions = divide(checkpoints, region, store);
  if (portions.empty()) return {};
  const Time began = attempt.env().now();
  std::atomic<size_t> next = 0;
  const auto restore_all = [&](size_t /*task*/) {
    for (size_t i = next++; i < portions.size(); i = next++) {
      restore(attempt, portions[i].saved, portions[i].region, portions[i].cells);
      portions[i].done_after = attempt.env().now() - began;
    }
  };
  run_together(attempt.env(), std::min(kTasks, portions.size()), restore_all, Priority::kNormal);
  RestoreTimes took;
  for (const Portion& portion : portions) {
    store.join(portion.cells);
    Duration& longest = portion.saved.checkpoint.is_sealed() ? took.files : took.bins;
    longest = std::max(longest, portion.done_after);
  }
  for (const Saved& saved : checkpoints) {
    if (saved.checkpoint.overlay) restore(attempt, saved, region, store);
  }
  took.all = attempt.env().now() - began;
  return took;
}

cp::Model restore_model(const Attempt& attempt, const Checkpoint& checkpoint,
                        std::span<const Range> ranges) {
  cp::Model model = Share(attempt.settings, attempt.atom).model;
  if (checkpoint.writers.empty()) return model;
  Head head = read_head(attempt, checkpoint);
  if (!head.summary) throw Error(Code::kCorrupt, "a checkpoint of the model has no summary");
  model.summary = *std::move(head.summary);
  const Region wanted{.ranges = {ranges.begin(), ranges.end()}};
  adopt_rows(locate(checkpoint, Segment::Kind::kRows, {&wanted, 1}), reader(attempt), model.rows);
  return model;
}

std::optional<CellTotals> restore_totals(const Attempt& attempt, const Checkpoint& checkpoint) {
  if (checkpoint.is_sealed()) {
    const auto [nonzeros, digest, energy] = checkpoint.tensor;
    return CellTotals{static_cast<int64_t>(nonzeros), digest, energy};
  }
  return read_head(attempt, checkpoint).tensor;
}

}  // namespace tidecp::engine
