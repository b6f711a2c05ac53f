#include "engine/checkpoint.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/parallel.h"

namespace tidecp::engine {
namespace {

constexpr uint32_t kFormat = 1;

// A checkpoint is due when the log is this share of the last one. So each entry is rewritten about
// five times, and a recovery replays at most a fifth of the tensor.
constexpr double kLogShare = 0.25;
constexpr uint64_t kStripeOverheadBytes = 8 << 10;
constexpr uint64_t kMostDegradedBytesPerNode = 1ULL << 30;

enum class Part : uint8_t { kCells = 1, kRows = 2 };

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

Bytes encode_segment(const Share& share, bool is_root, size_t segment) {
  if (segment == 0) return is_root ? stamped(share.model.summary) : Bytes(1, '\0');
  const size_t tile = (segment - 1) / 2;
  if ((segment - 1) % 2 == 0) return share.store.encode(tile);
  return stamped(share.model.rows.within({&share.store.tiles()[tile].range, 1}));
}

struct Piece {
  log::SegmentRef segment;
  std::vector<Range> wanted;
};

std::vector<Piece> locate(const ledger::Checkpoint& checkpoint, std::span<const Range> ranges,
                          Part part) {
  if (checkpoint.writers.empty()) return {};
  std::map<size_t, std::vector<Range>> wanted;
  for (const Range range : ranges) {
    for (auto [tile, end] = checkpoint.placement.tiles_in(range); tile < end; ++tile) {
      wanted[tile].push_back(overlap(range, checkpoint.placement.range(tile)));
    }
  }
  std::vector<Piece> pieces;
  std::vector<size_t> tiles_seen(checkpoint.writers.size());
  for (size_t tile = 0; tile < checkpoint.placement.size(); ++tile) {
    const size_t writer =
        std::ranges::lower_bound(checkpoint.writers, checkpoint.placement.owner(tile)) -
        checkpoint.writers.begin();
    const size_t segment = 2 * tiles_seen.at(writer)++ + static_cast<size_t>(part);
    if (const auto found = wanted.find(tile); found != wanted.end()) {
      pieces.push_back({{&checkpoint.receipts[writer], segment}, std::move(found->second)});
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
    std::vector<log::SegmentRef> segments;
    for (const Piece& piece : some) segments.push_back(piece.segment);
    use(some, locked(attempt.env(), [&] {
          attempt.insist_on_current();
          return attempt.site.log.read(segments);
        }));
  }
}

}  // namespace

bool checkpoint_is_due(const Attempt& attempt, bool idle) {
  const ledger::State& state = attempt.state();
  const ledger::Catalog& catalog = state.catalog;
  if (state.needs_repair) return true;
  if (state.is_degraded()) {
    // Near a bare majority each node would store a whole copy of the tensor.
    const size_t k = state.workers->size() - largest_minority(state.roster.voters().size());
    const uint64_t bytes = catalog.checkpoint_bytes() + catalog.stripe_bytes;
    if (bytes / std::max<size_t>(k, 1) > kMostDegradedBytesPerNode) return false;
  } else if (catalog.checkpoint_degraded || catalog.degraded_bytes_per_node > 0) {
    return true;
  }
  if (state.latest()->figures.window_start != catalog.checkpoint.window_start) return true;
  // A checkpoint costs a message between every two nodes, so a large cluster lets its log grow
  // more.
  const size_t nodes = state.workers->size();
  const uint64_t least_bytes =
      idle ? 0 : attempt.site.options.least_log_bytes * std::max<size_t>(1, nodes / 8);
  const uint64_t log_bytes =
      catalog.stripe_bytes + catalog.stripes.size() * (kStripeOverheadBytes + 64 * nodes);
  if (state.published_through() == catalog.checkpoint.through) return false;
  // Cells take less room than the log that made them, so a checkpoint may end a refusal.
  return !state.refusing.empty() ||
         log_bytes > std::max<double>(least_bytes, kLogShare * catalog.checkpoint_bytes());
}

bool write_checkpoint(const Attempt& attempt, Team& team, const Share& share) {
  Env& env = attempt.env();
  const auto produce = [&](size_t segment) {
    attempt.insist_on_current();
    return unlocked(env, [&] { return encode_segment(share, team.is_root(), segment); });
  };
  std::optional<log::Receipt> mine;
  env.locked([&] {
    try {
      mine =
          attempt.site.log.write(attempt.site.ledger.targets(), 1 + 2 * share.store.tiles().size(),
                                 produce, log::Patience::kThorough);
    } catch (const Error& error) {
      spdlog::warn("could not write a checkpoint: {}", error.what());
    }
  });

  ledger::Checkpoint checkpoint{attempt.number, share.through, share.window_start, *share.placement,
                                team.members()};
  for (const auto& receipt : team.gather(mine)) {
    if (receipt) checkpoint.receipts.push_back(*receipt);
  }
  const auto record = [&] {
    const bool whole = checkpoint.receipts.size() == team.size();
    const auto recorded = [&] {
      const std::vector<log::Receipt>& receipts = attempt.state().catalog.checkpoint.receipts;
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

void restore_cells(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                   std::span<const Range> ranges, tensor::CellStore& store) {
  read_pieces(attempt, locate(checkpoint, ranges, Part::kCells), [&](auto pieces, auto segments) {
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
      model.rows = model.rows.with(unstamped<model::Rows>(segments[i]).within(pieces[i].wanted));
    }
  });
  return model;
}

}  // namespace tidecp::engine
