#include "query/part.h"

#include "base/ranges.h"

namespace tidecp::query {
namespace {

constexpr double kAllNumbers = 0x1p64;
constexpr double kMostGrowth = 64;  // A small part says little about the rest.
constexpr double kShrinking = 4;

// All nodes must agree on it, so unlike a table's hash it has no secret.
Position hash_of(std::span<const Key> keys) {
  uint64_t sum = 0;
  for (const Key key : keys) sum = hash(key, sum);
  return sum;
}

}  // namespace

std::optional<size_t> index_of_source(const Query& query) {
  const auto found = std::ranges::find(query.group_by, 0);
  return found == query.group_by.end() ? std::nullopt
                                       : std::optional(found - query.group_by.begin());
}

double size_by(Order order, const Total& total) {
  if (order == Order::kUnsure) return total.unsure.value();
  return order == Order::kCount ? total.count.value() : total.cells;
}

PartSizes::PartSizes(uint64_t rows, uint64_t most_rows)
    : aim_(most_rows / 2.0), width_(kAllNumbers * aim_ / std::max<double>(rows, aim_)) {}

std::optional<Range> PartSizes::next() const {
  if (!first_) return std::nullopt;
  const Position room = ~*first_;
  return Range{*first_, width_ >= static_cast<double>(room)
                            ? ~Position{0}
                            : *first_ + static_cast<Position>(width_)};
}

void PartSizes::note_done(uint64_t largest_tally) {
  const Position last = next().value().last;
  first_ = last == ~Position{0} ? std::nullopt : std::optional(last + 1);
  width_ = std::max(width_, 1.0) * std::min(aim_ / std::max<double>(largest_tally, 1), kMostGrowth);
}

bool PartSizes::shrink() {
  const Range failed = next().value();
  width_ = static_cast<double>(failed.last - failed.first) / kShrinking;
  return failed.first != failed.last;
}

PartFilter::PartFilter(const Part& part, const Query& query, const flows::Sites& sites,
                       std::span<const Range> exclusive)
    : part_(part), sites_(sites), exclusive_(exclusive), source_(index_of_source(query)) {}

bool PartFilter::admits(std::span<const Key> keys) const {
  if (part_.order == Order::kLabels && part_.worst &&
      precedes(part_.worst->keys.data(), keys.data(), keys.size(), sites_)) {
    return false;
  }
  return (!source_ || part_.sources.contains(slice_of(keys[*source_]).first)) &&
         (part_.hashes == Range() || part_.hashes.contains(hash_of(keys)));
}

bool PartFilter::has_whole(std::span<const Key> keys) const {
  if (!source_) return exclusive_.size() == 1 && exclusive_.front() == Range();
  const Range slice = slice_of(keys[*source_]);
  const std::span<const Range> met = overlapping(exclusive_, slice);
  return met.size() == 1 && overlap(met.front(), slice) == slice;
}

bool precedes(const Key* a, const Key* b, size_t width, const flows::Sites& sites) {
  const auto [of_a, of_b] = std::mismatch(a, a + width, b);
  return of_a != a + width && sites.in_order(*of_a) < sites.in_order(*of_b);
}

}  // namespace tidecp::query
