#include "query/tally.h"

#include "base/secret_seed.h"
#include "tensor/columns/loops.h"

namespace tidecp::query {
namespace {

using tensor::divide_up;

constexpr size_t kShards = 32;
constexpr size_t kFetchedAhead = 12;

// A row, with what decides most comparisons beside it.
struct Entry {
  Key lead;
  const Key* keys;
  const Total* total;
};

// It rises as the number falls.
uint64_t descending(double number) {
  const auto bits = std::bit_cast<uint64_t>(number);
  return number < 0 ? bits : ~bits & INT64_MAX;
}

Key lead_of(std::span<const Key> keys, double size, Order order, const flows::Sites& sites) {
  if (order == Order::kLabels) return keys.empty() ? Key() : sites.in_order(keys[0]);
  return {0, descending(size)};
}

auto in_order(size_t width, const flows::Sites& sites) {
  return [width, &sites](const Entry& a, const Entry& b) {
    return a.lead != b.lead ? a.lead < b.lead : precedes(a.keys, b.keys, width, sites);
  };
}

// Of the rows that are whole here, it keeps only those that may be among the first.
void keep_contenders(std::vector<Entry>& entries, size_t width, const PartFilter& filter,
                     const flows::Sites& sites) {
  const Part& part = filter.part();
  const auto precedes = in_order(width, sites);
  if (part.worst) {
    const Entry worst{lead_of(part.worst->keys, part.worst->size, part.order, sites),
                      part.worst->keys.data(), nullptr};
    std::erase_if(entries, [&](const Entry& it) {
      return precedes(worst, it) && filter.has_whole({it.keys, width});
    });
  }
  const auto whole = std::ranges::partition(
      entries, [&](const Entry& it) { return !filter.has_whole({it.keys, width}); });
  if (whole.size() <= part.kept_rows) return;
  const auto end = whole.begin() + part.kept_rows;
  std::ranges::nth_element(whole, end, precedes);
  entries.erase(end, entries.end());
}

// Sorts pieces side by side, and then merges them in pairs.
void sort(std::vector<Entry>& entries, size_t width, const flows::Sites& sites, Effort& effort) {
  const auto precedes = in_order(width, sites);
  const auto at = [&](size_t place) { return entries.begin() + std::min(place, entries.size()); };
  size_t piece = 8 * effort.policy().chunk_rows;
  effort.for_each(divide_up(entries.size(), piece), [&](size_t i, int /*slot*/) {
    std::sort(at(i * piece), at((i + 1) * piece), precedes);
  });
  for (; piece < entries.size(); piece *= 2) {
    effort.for_each(divide_up(entries.size(), 2 * piece), [&](size_t i, int /*slot*/) {
      const size_t first = 2 * i * piece;
      std::inplace_merge(at(first), at(first + piece), at(first + 2 * piece), precedes);
    });
  }
}

}  // namespace

void refuse_rows(const Policy& policy) {
  throw Error(Code::kTooLarge,
              "this finds more than {} rows: narrow it, or group a query by fewer modes",
              policy.most_rows);
}

uint64_t Groups::hash_of(std::span<const Key> keys) {
  static const uint64_t seed = secret_seed();
  uint64_t sum = seed;
  for (const Key key : keys) sum = mix((key.high == 0 ? sum : mix(sum ^ key.high)) ^ key.low);
  return sum;
}

Total& Groups::at(std::span<const Key> keys, uint64_t hash) {
  if (2 * rows_.size() >= slots_.size()) grow();
  for (size_t place = hash;; ++place) {
    Slot& slot = slots_[place & (slots_.size() - 1)];
    if (slot.row == 0) {
      slot = {static_cast<uint32_t>(hash), static_cast<uint32_t>(rows_.size() + 1)};
      return rows_.append(keys);
    }
    if (slot.hash == static_cast<uint32_t>(hash) &&
        std::ranges::equal(keys, rows_.keys(slot.row - 1))) {
      return rows_.total(slot.row - 1);
    }
  }
}

void Groups::grow() {
  const size_t rows = std::max<size_t>(slots_.size(), 8);
  lease_.resize(rows * (2 * sizeof(Slot) + rows_.width() * sizeof(Key) + sizeof(Total)));
  for (const Slot slot : std::exchange(slots_, std::vector<Slot>(2 * rows))) {
    if (slot.row == 0) continue;
    size_t place = slot.hash;
    while (slots_[place &= slots_.size() - 1].row != 0) ++place;
    slots_[place] = slot;
  }
}

void Groups::clear() {
  rows_.clear();
  std::ranges::fill(slots_, Slot());
}

Tally::Tally(size_t width, Memory& memory, const Policy& policy, const PartFilter* filter)
    : width_(width), memory_(memory), policy_(policy), filter_(filter) {
  for (size_t slot = 0; slot < policy.slots(); ++slot) {
    by_slot_.emplace_back(width, memory);
    indexed_.push_back({Memory::Lease(memory)});
  }
  for (size_t shard = 0; shard < kShards; ++shard) shards_.emplace_back(width, memory);
}

std::span<Subtotal> Tally::by_index(int slot, const tensor::Labels& labels) {
  Indexed& own = indexed_[slot];
  if (!own.labels.agrees_with(labels)) move_indexed_to_groups(slot);
  if (const size_t size = std::min(labels.size(), policy_.thread_rows); own.sums.size() < size) {
    own.lease.resize(size * sizeof(Subtotal));
    own.labels = labels;
    own.sums.reserve(size);
    own.sums.resize(size);
  }
  return own.sums;
}

void Tally::move_indexed_to_groups(int slot) {
  Indexed& own = indexed_[slot];
  const std::vector<Subtotal> sums = std::exchange(own.sums, {});
  for (size_t index = 0; index < sums.size(); ++index) {
    if (sums[index].count == 0 && sums[index].cells == 0) continue;
    at(slot, std::array{own.labels[index]}).add(sums[index]);
  }
  own.lease.resize(0);
}

void Tally::hand_in(Groups& own) {
  const Rows& rows = own.rows();
  std::array<std::vector<std::pair<uint32_t, uint32_t>>, kShards> by_shard;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    const uint64_t hash = Groups::hash_of(rows.keys(row));
    by_shard[(hash >> 32) % kShards].emplace_back(row, hash);
  }
  const size_t start = (&own - by_slot_.data()) * kShards / by_slot_.size();
  for (size_t i = start; i < start + kShards; ++i) {
    auto& [groups, mutex] = shards_[i % kShards];
    const std::lock_guard lock(mutex);
    const size_t before = groups.rows().size();
    const auto& incoming = by_shard[i % kShards];
    for (size_t next = 0; next < incoming.size(); ++next) {
      if (next + kFetchedAhead < incoming.size()) {
        const auto [later_row, later_hash] = incoming[next + kFetchedAhead];
        groups.prefetch(later_hash);
        __builtin_prefetch(rows.keys(later_row).data());
        __builtin_prefetch(&rows.total(later_row));
      }
      const auto [row, hash] = incoming[next];
      groups.at(rows.keys(row), hash).add(rows.total(row));
    }
    rows_ += groups.rows().size() - before;
    if (rows_ > policy_.most_rows) refuse_rows(policy_);
  }
  own.clear();
}

void Tally::add(const Page& page, Effort& effort) {
  effort.for_each(page.chunks.size(), [&](size_t chunk, int slot) {
    page.for_each(chunk, [&](auto keys, const Total& total) { at(slot, keys).add(total); });
  });
}

Result Tally::finish(std::optional<Order> order, Effort& effort, const flows::Sites& sites) {
  std::vector<int> used;
  for (int slot = 0; slot < by_slot_.size(); ++slot) {
    if (by_slot_[slot].rows().size() > 0 || !indexed_[slot].sums.empty()) used.push_back(slot);
  }
  effort.for_each(used.size(), [&](size_t i, int /*slot*/) {
    move_indexed_to_groups(used[i]);
    hand_in(by_slot_[used[i]]);
  });
  by_slot_.clear();

  Memory::Lease lease(memory_);
  lease.resize(rows_ * sizeof(Entry) * 3 / 2);
  std::vector<Entry> entries;
  entries.reserve(rows_);
  const Order ranking = filter_ != nullptr ? filter_->part().order : order.value_or(Order::kLabels);
  for (const Shard& shard : shards_) {
    const Rows& rows = shard.groups.rows();
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows.total(row).empty()) continue;
      const Key lead = lead_of(rows.keys(row), size_by(ranking, rows.total(row)), ranking, sites);
      entries.push_back({lead, rows.keys(row).data(), &rows.total(row)});
    }
  }
  if (filter_ != nullptr) effort.step([&] { keep_contenders(entries, width_, *filter_, sites); });
  if (order) sort(entries, width_, sites, effort);

  std::vector<Bytes> chunks(divide_up(entries.size(), policy_.chunk_rows));
  effort.for_each(chunks.size(), [&](size_t i, int /*slot*/) {
    Rows rows(width_);
    for (const Entry& entry : tensor::slice(entries, i * policy_.chunk_rows, policy_.chunk_rows)) {
      rows.append({entry.keys, width_}).add(*entry.total);
    }
    chunks[i] = wire::encode(rows);
    chunks[i].shrink_to_fit();
  });
  return {std::move(chunks), policy_.chunk_rows, entries.size(), memory_};
}

}  // namespace tidecp::query
