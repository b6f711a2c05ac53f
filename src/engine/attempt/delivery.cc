#include "engine/attempt/delivery.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/parallel.h"
#include "engine/attempt/seat_finder.h"
#include "intake/stripe_format.h"
#include "tensor/columns/loops.h"

namespace tidecp::engine {
namespace {

using ledger::StripeNumber;
using tensor::PackedEntries;

// Each stripe costs its reader a few dozen messages, however small it is.
constexpr uint64_t kStripeOverheadEntries = 500;

// For each worker. A round that updates no model gains nothing by more, and an entry takes 70
// bytes.
constexpr uint64_t kMostEntriesInLoadRound = 2'000'000;

// What is admitted ahead waits in memory and in the log, so it is small beside the tensor.
constexpr uint64_t kMostAdmissionsAhead = 3;
constexpr uint64_t kNonzerosForEntryAhead = 32;

// A sparse cluster's writer routes at most so many workers' parts of a full round. It holds several
// copies of them meanwhile, and after a failure it may have minutes of a load to deliver again.
constexpr uint64_t kMostPartsOfWriter = 4;

constexpr size_t kEnoughInPart = 32'768;

// Small batches go together, so that each seat's part of them is worth encoding.
std::vector<std::span<const BytesView>> bundle(std::span<const BytesView> batches, size_t seats) {
  const size_t enough_bytes = std::max<size_t>(128 << 10, seats * (8 << 10));
  std::vector<std::span<const BytesView>> bundles;
  for (size_t first = 0, end = 0; first < batches.size(); first = end) {
    for (size_t bytes = 0; end < batches.size() && bytes < enough_bytes; ++end) {
      bytes += batches[end].size();
    }
    bundles.push_back(batches.subspan(first, end - first));
  }
  return bundles;
}

PackedEntries decode_bundle(std::span<const BytesView> batches) {
  std::vector<PackedEntries> parts(batches.size());
  std::ranges::transform(batches, parts.begin(), wire::decode<PackedEntries>);
  return parts.size() == 1 ? std::move(parts.front()) : PackedEntries::join(parts);
}

// Small parts are joined, so that they compress well.
Bytes encode_parts(std::span<const PackedEntries> parts) {
  wire::Writer writer;
  for (size_t first = 0, end = 0; first < parts.size(); first = end) {
    size_t entries = 0;
    while (end < parts.size() && entries < kEnoughInPart) entries += parts[end++].size();
    if (entries > 0)
      writer.put(PackedEntries::join(parts.subspan(first, end - first)).compressed());
  }
  return writer.take();
}

void unpack_parts(BytesView bytes, std::vector<BytesView>& parts) {
  for (wire::Reader reader(bytes); !reader.rest().empty();) {
    parts.push_back(reader.raw(reader.count()));
  }
}

std::vector<PackedEntries> decode_all(std::span<const Bytes> incoming) {
  std::vector<BytesView> parts;
  for (const Bytes& bytes : incoming) unpack_parts(bytes, parts);
  std::vector<PackedEntries> entries(parts.size());
  parallel_for(parts.size(),
               [&](size_t i, int) { entries[i] = wire::decode<PackedEntries>(parts[i]); });
  return entries;
}

}  // namespace

std::vector<Fetched> fetch_stripes(const Attempt& attempt, std::span<const StripeNumber> numbers) {
  attempt.insist_on_current();
  std::vector<Fetched> own;
  for (const StripeNumber number : numbers) {
    const ledger::Stripe& stripe = attempt.state().catalog.stripe(number);
    own.push_back({stripe, attempt.site.writer.cached(stripe.receipt.id), number});
  }
  std::vector<fragments::SegmentRef> uncached;
  for (const Fetched& fetched : own) {
    if (!fetched.bytes) uncached.push_back({&fetched.stripe->receipt, 0});
  }
  if (uncached.empty()) return own;
  std::vector<Bytes> decoded = attempt.site.log.read(uncached);
  auto next = decoded.begin();
  for (Fetched& fetched : own) {
    if (!fetched.bytes) fetched.bytes = std::make_shared<const Bytes>(std::move(*next++));
  }
  return own;
}

// The writer of a stripe not yet published still has it in memory. Others are dealt out in turn.
RoundStripes fetch_own_stripes(const Attempt& attempt, const Team& team, StripeNumber after,
                               StripeNumber through) {
  attempt.wait_until(kNever, [&]() LOCKED { return attempt.state().catalog.last() >= through; });
  std::vector<StripeNumber> own;
  std::set<size_t> readers;
  for (StripeNumber number = after + 1; number <= through; ++number) {
    const NodeId writer = attempt.state().catalog.stripe(number).writer;
    const NodeId in_turn = team.members()[number % team.size()];
    const NodeId reader = attempt.state().is_worker(writer) ? writer : in_turn;
    if (reader == attempt.self()) own.push_back(number);
    readers.insert(team.seat_of(reader));
  }
  return {fetch_stripes(attempt, own), {readers.begin(), readers.end()}};
}

uint64_t reading_cost(const ledger::Stripe& stripe) {
  return stripe.entries + kStripeOverheadEntries;
}

StripeNumber round_end(const Attempt& attempt, StripeNumber after, bool is_load) {
  const uint64_t most =
      std::min(attempt.version_entries(),
               is_load ? kMostEntriesInLoadRound * attempt.workers->size() : UINT64_MAX);
  const uint64_t most_routed = attempt.site.rpc.topology().is_sparse(attempt.workers->size())
                                   ? kMostPartsOfWriter * attempt.site.options.round_entries
                                   : UINT64_MAX;
  std::map<NodeId, uint64_t> routed;
  // The slack keeps the end of a full admission from becoming a round of its own.
  for (uint64_t held = 0; after < attempt.state().catalog.last() && held < most * 9 / 8;) {
    const ledger::Stripe& stripe = attempt.state().catalog.stripe(++after);
    held += reading_cost(stripe);
    routed[stripe.writer] += stripe.entries;
    if (routed[stripe.writer] >= most_routed) break;
  }
  return after;
}

void add_parts(const Attempt& attempt, std::vector<StripeNumber>& cuts, StripeNumber& through) {
  while (through < attempt.state().catalog.last() && cuts.size() < kMostAdmissionsAhead) {
    cuts.push_back(through);
    through = round_end(attempt, through, /*is_load=*/true);
  }
}

uint64_t admitted_ahead(uint64_t nonzeros, uint64_t version_entries) {
  return std::min(kMostAdmissionsAhead * version_entries, nonzeros / kNonzerosForEntryAhead);
}

void uncache_stripes(const Attempt& attempt, StripeNumber after, StripeNumber through,
                     bool is_load) {
  attempt.env().locked([&]() LOCKED {
    attempt.insist_on_current();
    if (!is_load && attempt.state().backlog.pending_entries <= attempt.version_entries()) return;
    while (after < through)
      attempt.site.writer.uncache(attempt.state().catalog.stripe(++after).receipt.id);
  });
}

Delivery deliver(Team& team, std::span<const Fetched> own, std::optional<Key> window_start,
                 Atom atom, std::optional<SeatAt> seat_at, bool returns_sent,
                 std::span<const size_t> readers) {
  std::vector<BytesView> batches;
  for (const Fetched& fetched : own) {
    if (fetched.stripe) {
      std::ranges::copy(intake::unpack_stripe(*fetched.bytes, *fetched.stripe),
                        std::back_inserter(batches));
    } else {
      unpack_parts(*fetched.bytes, batches);
    }
  }

  const auto bundles = bundle(batches, team.size());
  std::vector<PackedEntries> mine(bundles.size());
  std::vector<std::vector<PackedEntries>> by_seat(seat_at ? team.size() : 0);
  for (std::vector<PackedEntries>& parts : by_seat) parts.resize(bundles.size());
  parallel_for(bundles.size(), [&](size_t i, int) {
    PackedEntries entries = decode_bundle(bundles[i]);
    if (window_start) entries.keep_times(*window_start);
    if (!seat_at) {
      mine[i] = std::move(entries);
      return;
    }
    auto parts = entries.scatter(team.size(), atom, *seat_at);
    for (size_t seat = 0; seat < team.size(); ++seat) by_seat[seat][i] = std::move(parts[seat]);
  });

  std::vector<Bytes> outgoing(team.size());
  size_t routed = 0;
  for (const PackedEntries& part : by_seat | std::views::join) routed += part.size();
  tensor::parallel_if_large(routed, by_seat.size(), [&](size_t seat, int) {
    std::vector<PackedEntries> parts = std::move(by_seat[seat]);
    if (seat != team.seat() || returns_sent) outgoing[seat] = encode_parts(parts);
    if (seat == team.seat()) mine = std::move(parts);
  });
  std::map<NodeId, Bytes> sent;
  for (size_t seat = 0; returns_sent && seat < team.size(); ++seat) {
    if (!outgoing[seat].empty()) sent[team.members()[seat]] = outgoing[seat];
  }
  outgoing[team.seat()] = {};
  const std::vector<Bytes> incoming = readers.empty() ? team.exchange(std::move(outgoing))
                                                      : team.scatter(std::move(outgoing), readers);
  std::ranges::move(decode_all(incoming), std::back_inserter(mine));
  std::erase_if(mine, [](const PackedEntries& entries) { return entries.empty(); });
  return {std::move(mine), std::move(sent)};
}

std::vector<PackedEntries> deliver_round(const Attempt& attempt, Team& team,
                                         const RoundStripes& stripes,
                                         const Shared<partition::Placement>& placement,
                                         std::optional<Key> window_start, bool is_logged) {
  const auto& [own, readers] = stripes;
  if (team.size() == 1) return deliver(team, own, window_start, attempt.atom, {}).entries;
  DeliveryLog::Round round{.window_start = window_start, .placement = placement};
  for (const Fetched& fetched : own) {
    // Only its writer logs a stripe, so no two members ever offer the same one to a replay.
    is_logged &= fetched.stripe->writer == attempt.self();
    round.stripes[fetched.number] = fetched.stripe->receipt.id;
  }
  std::optional<SeatFinder> owner;
  if (!own.empty()) owner.emplace(*placement, team);
  Delivery delivery =
      deliver(team, own, window_start, attempt.atom,
              owner ? std::optional<SeatAt>(*owner) : std::nullopt, is_logged, readers);
  round.parts = std::move(delivery.sent);
  if (is_logged)
    attempt.env().locked([&]() LOCKED { attempt.site.delivery_log.add(std::move(round)); });
  return std::move(delivery.entries);
}

}  // namespace tidecp::engine
