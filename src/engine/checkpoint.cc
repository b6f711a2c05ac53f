#include "engine/checkpoint.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/ledger/ranges.h"
#include "engine/checkpoint_plan.h"

namespace tidecp::engine {
namespace {

constexpr uint32_t kFormat = 1;

enum class Part : uint8_t { kSummary, kCells, kRows };

struct Segment {
  Part part;
  Range range;
};

// What each writer's object holds, in order.
std::vector<std::vector<Segment>> lay_out(const ledger::Checkpoint& checkpoint) {
  const std::vector<NodeId>& writers = checkpoint.writers;
  std::vector<std::vector<Segment>> objects(writers.size(), {{Part::kSummary}});
  if (writers.empty()) return objects;
  for (const ledger::Checkpoint::Tile& tile : checkpoint.tiles) {
    auto& segments = objects.at(std::ranges::lower_bound(writers, tile.writer) - writers.begin());
    if (tile.has_cells) segments.push_back({Part::kCells, tile.range});
    if (checkpoint.has_model) segments.push_back({Part::kRows, tile.range});
  }
  return objects;
}

template <class T>
Bytes stamped(const T& value) {
  return wire::encode(kFormat) + compress(wire::encode(value));
}

template <class T>
T unstamped(BytesView bytes) {
  wire::Reader reader(bytes);
  reader.format("a checkpoint", 1, kFormat);
  return wire::decode<T>(decompress(reader.rest()));
}

Bytes encode_segment(const Share& share, bool has_summary, Segment segment) {
  if (segment.part == Part::kCells) {
    return share.store.encode(tensor::tile_at(share.store.tiles(), segment.range.first));
  }
  if (segment.part == Part::kRows) return stamped(share.model.rows.within({&segment.range, 1}));
  return has_summary ? stamped(share.model.summary) : Bytes(1, '\0');
}

struct Piece {
  fragments::SegmentRef segment;
  std::vector<Range> wanted;
};

std::vector<Piece> locate(const ledger::Checkpoint& checkpoint, std::span<const Range> ranges,
                          Part part) {
  std::vector<Piece> pieces;
  const std::vector<std::vector<Segment>> objects = lay_out(checkpoint);
  for (size_t writer = 0; writer < objects.size(); ++writer) {
    for (size_t i = 0; i < objects[writer].size(); ++i) {
      if (objects[writer][i].part != part) continue;
      std::vector<Range> wanted = ledger::intersection({&objects[writer][i].range, 1}, ranges);
      if (!wanted.empty()) pieces.push_back({{&checkpoint.receipts[writer], i}, std::move(wanted)});
    }
  }
  return pieces;
}

// Reads a few at a time, so that memory stays bounded and every thread has one to decode.
void read_pieces(const Attempt& attempt, std::span<const Piece> pieces,
                 absl::FunctionRef<void(std::span<const Piece>, std::span<const Bytes>)> use) {
  const size_t at_once = std::max(8, 2 * thread_count());
  for (size_t first = 0; first < pieces.size(); first += at_once) {
    const auto some = pieces.subspan(first, std::min(at_once, pieces.size() - first));
    std::vector<fragments::SegmentRef> segments;
    for (const Piece& piece : some) segments.push_back(piece.segment);
    use(some, locked(attempt.env(), [&] {
          attempt.insist_on_current();
          return attempt.site.log.read(segments);
        }));
  }
}

bool write_part(const Attempt& attempt, Team& team, const Share& share,
                ledger::Checkpoint checkpoint) {
  Env& env = attempt.env();
  checkpoint.attempt = attempt.number;
  checkpoint.through = share.through;
  checkpoint.window_start = share.window_start;
  checkpoint.writers = team.members();

  const std::vector<Segment> segments = lay_out(checkpoint)[team.seat()];
  const bool has_summary = checkpoint.has_model && team.is_root();
  const auto produce = [&](size_t segment) {
    attempt.insist_on_current();
    return unlocked(env, [&] { return encode_segment(share, has_summary, segments[segment]); });
  };
  std::optional<fragments::Receipt> mine;
  env.locked([&] {
    fragments::Targets targets = attempt.site.ledger.targets();
    if (team.size() > net::kMostFullyConnected) {
      targets.await_wave = [&] { return await_checkpoint_wave(attempt); };
    }
    try {
      mine =
          attempt.site.log.write(targets, segments.size(), produce, fragments::Patience::kThorough);
    } catch (const Error& error) {
      spdlog::warn("could not write a checkpoint: {}", error.what());
    }
  });

  for (const auto& receipt : team.gather(mine)) {
    if (receipt) checkpoint.receipts.push_back(*receipt);
  }
  const auto record = [&] {
    const bool whole = checkpoint.receipts.size() == team.size();
    const auto recorded = [&] {
      const std::vector<fragments::Receipt>& receipts = attempt.state().catalog.newest().receipts;
      return whole && !receipts.empty() && receipts[0].id == checkpoint.receipts[0].id;
    };
    try {
      if (whole) attempt.site.ledger.propose(checkpoint);
      if (!recorded()) attempt.site.ledger.propose(ledger::Discard{});
    } catch (const Error& error) {
      spdlog::warn("could not record a checkpoint: {}", error.what());
    }
    return recorded();
  };
  return team.agree(team.is_root() && locked(env, record));
}

}  // namespace

bool write_checkpoints(const Attempt& attempt, Team& team, Share share) {
  std::vector<ledger::Checkpoint> parts;
  if (team.is_root()) {
    const uint64_t least_bytes = attempt.site.options.least_checkpoint_bytes * team.size();
    parts = locked(attempt.env(), [&] {
      spdlog::info("saving the tensor, after {} MB of log",
                   attempt.state().catalog.stripe_bytes >> 20);
      return plan_checkpoints(attempt.state().catalog, *share.placement, least_bytes);
    });
  }
  // The snapshot keeps alive what the rounds have merged since, so it lets go of all that it can.
  share.recent = share.settling = {};
  for (const ledger::Checkpoint& part : team.agree(parts)) {
    if (!write_part(attempt, team, share, part)) return false;
    if (part.has_model) share.model = {};
    for (const ledger::Checkpoint::Tile& tile : part.tiles) {
      if (!tile.has_cells || tile.writer != attempt.self()) continue;
      share.store.forget(tensor::tile_at(share.store.tiles(), tile.range.first));
    }
  }
  return true;
}

void restore_cells(const Attempt& attempt, std::span<const ledger::Saved> checkpoints,
                   std::span<const Range> ranges, tensor::CellStore& store) {
  std::vector<Piece> all;
  for (const ledger::Saved& saved : checkpoints) {
    std::ranges::move(
        locate(saved.checkpoint, ledger::intersection(ranges, saved.current), Part::kCells),
        std::back_inserter(all));
  }
  read_pieces(attempt, all, [&](auto pieces, auto segments) {
    std::vector<tensor::CellStore::Part> parts;
    for (size_t i = 0; i < pieces.size(); ++i) {
      for (const Range range : pieces[i].wanted) parts.push_back({range, segments[i]});
    }
    store.adopt(parts);
  });
}

cp::Model restore_model(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                        std::span<const Range> ranges) {
  cp::Model model = Share(attempt.settings).model;
  if (checkpoint.writers.empty()) return model;
  model.summary = unstamped<cp::Summary>(
      locked(attempt.env(), [&] { return attempt.site.log.read(checkpoint.receipts[0], 0); }));
  read_pieces(attempt, locate(checkpoint, ranges, Part::kRows), [&](auto pieces, auto segments) {
    for (size_t i = 0; i < pieces.size(); ++i) {
      model.rows = model.rows.with(unstamped<factors::Rows>(segments[i]).within(pieces[i].wanted));
    }
  });
  return model;
}

}  // namespace tidecp::engine
