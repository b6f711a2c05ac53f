#include "engine/save/restore.h"

#include "engine/attempt/tasks.h"
#include "engine/files/saved_files.h"
#include "engine/save/joint_object.h"
#include "tensor/columns/loops.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;
using ledger::Region;
using ledger::Saved;

// Reading, and parts of adopting, leave threads idle. So a few tasks fill each other's gaps.
constexpr size_t kTasks = 6;

// A ReadSegments for those of one checkpoint. It borrows the attempt.
auto reader(const Attempt& attempt) {
  return [&attempt](std::span<const SegmentPlace> segments) {
    attempt.env().locked([&]() LOCKED { attempt.insist_on_current(); });
    if (!segments.front().checkpoint->parts.empty()) {
      return read_parts(attempt.site.objects, segments);
    }
    std::vector<fragments::SegmentRef> in_log;
    for (const auto& [checkpoint, writer, segment] : segments) {
      in_log.push_back({&checkpoint->receipts.at(writer), segment});
    }
    return locked(attempt.env(), [&]() LOCKED { return attempt.site.log.read(in_log); });
  };
}

// Only the first writer's head says anything.
Head read_head(const Attempt& attempt, const Checkpoint& checkpoint) {
  return decode_head(reader(attempt)(std::array{SegmentPlace{&checkpoint}}).front());
}

// What one task restores at a time, into a store of its own.
struct Portion {
  const Saved& saved;
  size_t of_region;
  Region region;
  tensor::CellStore cells;
  Duration done_after{};
};

// Tiles that share a list of keys stay together, or each task would read that list. The bins that
// are not sealed take longest, so they come first.
std::vector<Portion> divide(std::span<const Saved> checkpoints, std::span<const Region> regions,
                            const tensor::CellStore& blank) {
  std::vector<Portion> portions;
  for (const bool is_sealed : {false, true}) {
    for (const Saved& saved : checkpoints | std::views::reverse) {
      if (saved.checkpoint.overlay || saved.checkpoint.is_sealed() != is_sealed) continue;
      for (size_t i = 0; i < regions.size(); ++i) {
        const auto& [times, ranges] = regions[i];
        if (saved.current.empty() || !times.meets(saved.checkpoint.times)) continue;
        const size_t sharing = saved.checkpoint.tiles_sharing_keys;
        const size_t step = sharing > 0 ? sharing : ranges.size();
        for (size_t first = 0; first < ranges.size(); first += step) {
          const auto some = tensor::slice(ranges, first, step);
          portions.push_back({saved, i, {times, {some.begin(), some.end()}}, blank});
        }
      }
    }
  }
  return portions;
}

void restore(const Attempt& attempt, std::span<const tensor::Times> copied, Portion& portion) {
  const Checkpoint& checkpoint = portion.saved.checkpoint;
  if (!checkpoint.is_sealed()) {
    return adopt_cells(locate_cells({&portion.saved, 1}, portion.region), reader(attempt),
                       portion.cells);
  }
  attempt.saved_files().attach(portion.saved, portion.region, portion.cells);
  if (std::ranges::any_of(copied, [&](tensor::Times it) { return it.meets(checkpoint.times); })) {
    attempt.site.files.copy(portion.cells.tiles(), [&]() LOCKED { attempt.insist_on_current(); });
  }
}

std::vector<Extract> locate_overlays(std::span<const Saved> checkpoints, const Region& region) {
  std::vector<Extract> extracts;
  for (const Saved& saved : checkpoints) {
    if (saved.checkpoint.overlay)
      std::ranges::move(locate_cells({&saved, 1}, region), std::back_inserter(extracts));
  }
  return extracts;
}

using Segments = std::map<SegmentPlace, Bytes>;

// A segment of the last overlay has all periods of its tile, so several regions share one reading
// of it. A single region may be a whole share, and reads them as it goes.
Segments read_overlays(const Attempt& attempt, std::span<const Saved> checkpoints,
                       std::span<const Region> regions) {
  if (regions.size() == 1) return {};
  std::map<const Checkpoint*, std::set<SegmentPlace>> wanted;
  for (const Region& region : regions) {
    for (const Extract& it : locate_overlays(checkpoints, region))
      wanted[it.segment.checkpoint].insert(it.segment);
  }
  Segments segments;
  for (const auto& [checkpoint, its] : wanted) {
    const std::vector places(its.begin(), its.end());
    std::vector<Bytes> bytes = reader(attempt)(places);
    for (size_t i = 0; i < places.size(); ++i) segments[places[i]] = std::move(bytes[i]);
  }
  return segments;
}

}  // namespace

Restored restore_cells(const Attempt& attempt, std::span<const Saved> checkpoints,
                       std::span<const Region> regions, const tensor::CellStore& blank,
                       std::span<const tensor::Times> copied) {
  const Time began = attempt.env().now();
  std::vector<Portion> portions = divide(checkpoints, regions, blank);
  Restored restored{std::vector(regions.size(), blank)};
  auto& [stores, took] = restored;
  // The overlays before the one that ended the last save are each of one period. The open bin lies
  // mostly in those, and need not wait for the files of others.
  const auto last = std::ranges::find_if(
      checkpoints, [](const Saved& saved) { return saved.checkpoint.ends_save(); });
  const std::span<const Saved> own(checkpoints.begin(), last);
  const std::span<const Saved> shared(last, checkpoints.end());
  const auto finish = [&, &stores = stores](size_t region) {
    for (Portion& portion : portions) {
      if (portion.of_region == region) stores[region].join(std::exchange(portion.cells, blank));
    }
    adopt_cells(locate_overlays(own, regions[region]), reader(attempt), stores[region]);
  };
  std::vector<std::atomic<size_t>> left(regions.size());
  for (const Portion& portion : portions) ++left[portion.of_region];
  for (size_t region = 0; region < regions.size(); ++region) {
    if (left[region] == 0) finish(region);
  }

  Segments overlays;
  std::atomic<size_t> next = 0;
  const auto restore_all = [&](size_t task) {
    if (task == 0) overlays = read_overlays(attempt, shared, regions);
    for (size_t i = next++; i < portions.size(); i = next++) {
      restore(attempt, copied, portions[i]);
      if (--left[portions[i].of_region] == 0) finish(portions[i].of_region);
      portions[i].done_after = attempt.env().now() - began;
    }
  };
  run_together(attempt.env(), std::min(kTasks, portions.size() + 1), restore_all,
               Priority::kNormal);
  for (const Portion& portion : portions) {
    Duration& longest = portion.saved.checkpoint.is_sealed() ? took.files : took.bins;
    longest = std::max(longest, portion.done_after);
  }
  const auto read = [&](std::span<const SegmentPlace> places) {
    if (!overlays.contains(places.front())) return reader(attempt)(places);
    std::vector<Bytes> bytes(places.size());
    std::ranges::transform(places, bytes.begin(), [&](SegmentPlace it) { return overlays.at(it); });
    return bytes;
  };
  for (size_t i = 0; i < regions.size(); ++i) {
    adopt_cells(locate_overlays(shared, regions[i]), read, stores[i]);
  }
  took.all = attempt.env().now() - began;
  return restored;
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
