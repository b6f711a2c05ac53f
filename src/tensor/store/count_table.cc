#include "tensor/store/count_table.h"

#include <cmath>

#include "base/secret_seed.h"
#include "tensor/columns/packing.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/store/count_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A bucket is a cache line, which fills from its start.
constexpr uint32_t kBucket = 8;

// Marks the first slot of a full bucket, in place of a slot of the cell's own.
constexpr uint32_t kNoSlot = 1U << 31;

void add_digit(const Index* indexes, int shift, uint64_t radix, std::span<uint64_t> tags) {
  for (size_t i = 0; i < tags.size(); ++i) tags[i] = tags[i] * radix + (indexes[i] >> shift);
}

// A cell's bucket is its tag's hash plus its implied bits. Tags count from 1, so no slot is zero.
void choose_buckets(const Index* indexes, uint32_t implied, uint32_t buckets, int count_bits,
                    std::span<uint64_t> tags, uint32_t* __restrict slots) {
  const uint64_t seed = secret_seed();
  for (size_t i = 0; i < tags.size(); ++i) {
    const uint32_t bucket = ((mix(tags[i] + seed) >> 32) * buckets >> 32) + (indexes[i] & implied);
    slots[i] = std::min(bucket, bucket - buckets) * kBucket;
    tags[i] = (tags[i] + 1) << count_bits;
  }
}

// Moves each of `slots` from the start of its bucket to the cell's slot, or a new one. Sets `held`
// to what that held, which is zero if it is new.
void find_slots(uint64_t* table, std::span<const uint64_t> tags, uint64_t count_mask,
                uint32_t* __restrict slots, uint64_t* __restrict held) {
  constexpr size_t kAhead = 96;
  const hn::CappedTag<uint64_t, kBucket> d;
  for (size_t i = 0; i < std::min(kAhead, tags.size()); ++i)
    __builtin_prefetch(table + slots[i], 1);
  for (size_t i = 0; i < tags.size(); ++i) {
    __builtin_prefetch(table + slots[std::min(i + kAhead, tags.size() - 1)], 1);
    uint32_t usable = 0;
    for (size_t k = 0; k < kBucket; k += hn::Lanes(d)) {
      const auto some = hn::Load(d, table + slots[i] + k);
      const auto is_own = hn::Eq(hn::AndNot(hn::Set(d, count_mask), some), hn::Set(d, tags[i]));
      uint64_t bits = 0;
      hn::StoreMaskBits(d, hn::Or(is_own, hn::Eq(some, hn::Zero(d))),
                        reinterpret_cast<uint8_t*>(&bits));
      usable |= bits << k;
    }
    if (usable == 0) {
      slots[i] |= kNoSlot;
      held[i] = count_mask;
      continue;
    }
    uint64_t& slot = table[slots[i] += std::countr_zero(usable)];
    held[i] = std::exchange(slot, tags[i]);
  }
}

// Sets the old counts of the rows whose slots held one.
void read_counts(std::span<const uint64_t> held, uint32_t count_mask, double* __restrict before,
                 uint8_t* __restrict found) {
  for (size_t i = 0; i < held.size(); ++i) {
    const double own = static_cast<int32_t>(held[i] & count_mask);
    const double given = before[i];
    before[i] = held[i] != 0 ? own : given;
    found[i] = held[i] != 0;
  }
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(add_digit);
HWY_EXPORT(choose_buckets);
HWY_EXPORT(find_slots);
HWY_EXPORT(read_counts);

namespace {

using HWY_NAMESPACE::kBucket;
using HWY_NAMESPACE::kNoSlot;

// At this load, 4% of the cells find their bucket full.
constexpr double kCellsPerBucket = 5.7;
constexpr double kMostSpilledShare = 1.0 / 12;
constexpr int kLeastCountBits = 8;
constexpr int kBitsToGrow = 2;
constexpr int kMostCountBits = 30;

std::pair<uint64_t, uint32_t> spill_key(uint64_t tag, uint32_t slot) {
  return {tag, (slot & ~kNoSlot) / kBucket};
}

CountTable::Ticket new_ticket() {
  static std::atomic<CountTable::Ticket> last = 0;
  return ++last;
}

}  // namespace

CountTable::CountTable(size_t cells, std::span<const Labels> labels)
    : capacity_(std::min<size_t>(cells, kNoSlot / 2)),
      buckets_(capacity_ / kCellsPerBucket + 1),
      labels_(labels.begin(), labels.end() - 1) {
  const auto widest = std::ranges::max_element(labels_, {}, &Labels::size);
  widest_mode_ = static_cast<int>(widest - labels_.begin());
  implied_bits_ = std::bit_width(buckets_) - 1;
  // The labels get room to grow, but less of it where counts would be left with few bits.
  for (const double growth : {4.0, 2.0, 1.25}) {
    bounds_.clear();
    for (const Labels& mode : labels_)
      bounds_.push_back(std::min(growth * mode.size() + 1, 0x1p31));
    count_bits_ = std::min(kMostCountBits, 63 - std::ilogb(tags() + 1));
    if (count_bits_ >= 2 * kLeastCountBits) break;
  }
}

double CountTable::tags() const {
  double product = 1;
  for (int mode = 0; mode < std::ssize(bounds_); ++mode) {
    product *= (bounds_[mode] >> (mode == widest_mode_ ? implied_bits_ : 0)) + 1;
  }
  return product;
}

std::shared_ptr<CountTable> CountTable::make(size_t cells, std::span<const Labels> labels,
                                             std::span<const double> usual, Ticket& ticket) {
  std::shared_ptr<CountTable> table(new CountTable(cells, labels));
  if (table->count_bits_ < kLeastCountBits) return nullptr;
  const double most = std::ldexp(1, table->count_bits_ - kBitsToGrow);
  const auto spills = [&](double it) { return it < 0 || it > most || it != std::floor(it); };
  if (std::ranges::count_if(usual, spills) > kMostSpilledShare / 2 * usual.size()) return nullptr;
  const Pages& slots = table->slots_.emplace(sizeof(uint64_t) * kBucket * table->buckets_);
  std::fill_n(slots.data(), slots.size(), std::byte());
  table->ticket_ = ticket = new_ticket();
  return table;
}

bool CountTable::claim(Ticket& ticket) {
  Ticket presented = std::exchange(ticket, new_ticket());
  return ticket_.compare_exchange_strong(presented, ticket);
}

void CountTable::release() {
  ticket_ = new_ticket();
  slots_.reset();
  spilled_ = {};
}

bool CountTable::can_take(size_t cells, std::span<const Labels> labels) const {
  for (size_t mode = 0; mode < bounds_.size(); ++mode) {
    if (labels[mode].size() > bounds_[mode] || !labels[mode].agrees_with(labels_[mode])) {
      return false;
    }
  }
  return size_ + cells <= capacity_ && spilled_.size() <= kMostSpilledShare * capacity_;
}

void CountTable::find(Table& table, Buffer<uint8_t>& found) {
  const size_t rows = table.size();
  row_tags_.assign(rows, 0);
  row_slots_.resize(rows);
  for (int mode = 0; mode < std::ssize(bounds_); ++mode) {
    const int shift = mode == widest_mode_ ? implied_bits_ : 0;
    HWY_DYNAMIC_DISPATCH(add_digit)
    (table.index[mode].data(), shift, (bounds_[mode] >> shift) + 1, row_tags_);
  }
  HWY_DYNAMIC_DISPATCH(choose_buckets)
  (table.index[widest_mode_].data(), (1U << implied_bits_) - 1, buckets_, count_bits_, row_tags_,
   row_slots_.data());

  const uint32_t is_spilled = (1U << count_bits_) - 1;
  Buffer<uint64_t> held(rows);
  HWY_DYNAMIC_DISPATCH(find_slots)
  (reinterpret_cast<uint64_t*>(slots_->data()), row_tags_, is_spilled, row_slots_.data(),
   held.data());
  found.resize(rows);
  std::vector<std::pair<uint32_t, double>>
      unsure;  // Rows, with the old counts that they came with.
  const auto key_of = [&](size_t row) { return spill_key(row_tags_[row], row_slots_[row]); };
  for (uint32_t row = 0; row < rows; ++row) {
    if ((held[row] & is_spilled) != is_spilled) continue;
    unsure.emplace_back(row, table.before[row]);
    spilled_.prefetch(key_of(row));
  }
  HWY_DYNAMIC_DISPATCH(read_counts)(held, is_spilled, table.before.data(), found.data());
  for (const auto [row, given] : unsure) {
    const auto spilled = spilled_.find(key_of(row));
    found[row] = spilled != spilled_.end();
    table.before[row] = found[row] != 0 ? spilled->second : given;
  }
  size_ += std::ranges::count(found, 0);
}

void CountTable::set(const Table& table) {
  const uint32_t is_spilled = (1U << count_bits_) - 1;
  const Buffer<uint64_t> tags = std::move(row_tags_);
  const Buffer<uint32_t> places = std::move(row_slots_);
  auto* const slots = reinterpret_cast<uint64_t*>(slots_->data());
  Buffer<uint32_t> whole(tags.size());
  const bool are_whole = to_whole(table.after, whole.data());
  for (size_t i = 0; i < tags.size(); ++i) {
    const bool fits = whole[i] < is_spilled && (are_whole || whole[i] == table.after[i]);
    if (places[i] < kNoSlot) slots[places[i]] = tags[i] | (fits ? whole[i] : is_spilled);
    if (places[i] >= kNoSlot || !fits) {
      spilled_[spill_key(tags[i], places[i])] = table.after[i];
    }
  }
}

}  // namespace tidecp::tensor
#endif
