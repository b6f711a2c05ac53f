#include "history/sums.h"

#include <absl/container/flat_hash_map.h>

#include "flows/schema.h"

namespace tidecp::history {
namespace {

using ledger::HistoryView;
using tensor::Entries;

constexpr int kModes = flows::kFlowModes;  // Only flows have a history.
constexpr size_t kCellsPerVisit = 4096;

// Counts by cell, in the order in which the cells first came.
class Sums {
 public:
  size_t size() const { return cells_.size(); }

  void add(const Entries& entries) {
    for (size_t i = 0; i < entries.size(); ++i) {
      const auto [place, is_new] = places_.try_emplace(cell_at(entries, i), cells_.size());
      if (is_new) cells_.emplace_back(place->first, 0);
      cells_[place->second].second += entries.counts[i];
    }
  }

  // The one position that all of its cells have, or else their one source's, or else all.
  Range shared_range() const {
    const Cell& first = cells_.front().first;
    const Position position = first.position();
    Range shared{position, position};
    for (const auto& [cell, count] : cells_) {
      if (cell.keys[flows::kSrc] != first.keys[flows::kSrc]) return {};
      if (cell.position() != position) shared = slice_of(first.keys[flows::kSrc]);
    }
    return shared;
  }

  // Those cells with the counts that this has for them, which it then gives up.
  Entries added_to(const Entries& entries) {
    Entries sums(kModes);
    sums.reserve(entries.size());
    for (size_t i = 0; i < entries.size(); ++i) {
      const Cell cell = cell_at(entries, i);
      const auto place = places_.find(cell);
      const double held =
          place == places_.end() ? 0 : std::exchange(cells_[place->second].second, 0);
      if (const double sum = entries.counts[i] + held; sum != 0) sums.append(cell.keys, sum);
    }
    return sums;
  }

  bool visit_rest(Visitor visitor) const {
    Entries some(kModes);
    for (const auto& [cell, count] : cells_) {
      if (count != 0) some.append(cell.keys, count);
      if (some.size() == kCellsPerVisit && !visitor(std::exchange(some, Entries(kModes)))) {
        return false;
      }
    }
    return some.empty() || visitor(some);
  }

 private:
  struct Cell {
    std::array<Key, kModes> keys;

    bool operator==(const Cell&) const = default;

    Position position() const {
      return cell_position(kModes, Atom::kFibre, [this](int mode) { return keys[mode]; });
    }

    template <class State>
    friend State AbslHashValue(State state, const Cell& cell) {  // NOLINT(*-identifier-naming)
      for (const Key key : cell.keys) state = State::combine(std::move(state), key.high, key.low);
      return state;
    }
  };

  static Cell cell_at(const Entries& entries, size_t i) {
    Cell cell;
    for (int mode = 0; mode < kModes; ++mode) cell.keys[mode] = entries.keys[mode][i];
    return cell;
  }

  absl::flat_hash_map<Cell, size_t> places_;
  std::vector<std::pair<Cell, double>> cells_;
};

// The parts of a range that has too many cells, from last to first. Those of one source or fibre
// get a part of their own, which halving would take dozens of scans to reach.
std::vector<Range> parts_of(Range range, Range crowded) {
  const Range inner{std::max(range.first, crowded.first), std::min(range.last, crowded.last)};
  if (inner == range || inner.first > inner.last) {
    const Position middle = range.first + (range.last - range.first) / 2;
    return {{middle + 1, range.last}, {range.first, middle}};
  }
  std::vector<Range> parts;
  if (inner.last < range.last) parts.push_back({inner.last + 1, range.last});
  parts.push_back(inner);
  if (range.first < inner.first) parts.push_back({range.first, inner.first - 1});
  return parts;
}

bool visit_over(Scan scan, const HistoryView& base, const HistoryView& others,
                sealed::Filter filter, size_t most_held, Visitor visitor) {
  for (std::vector<Range> left{filter.range}; !left.empty();) {
    const Range range = filter.range = left.back();
    left.pop_back();
    Sums sums;
    bool goes_on = true;
    const bool fits = scan(others, filter, [&](const Entries& entries) {
      if (entries.empty()) return goes_on = visitor(entries);
      sums.add(entries);
      return sums.size() <= most_held || range.first == range.last;
    });
    if (!goes_on) return false;
    if (!fits) {
      std::ranges::copy(parts_of(range, sums.shared_range()), std::back_inserter(left));
      continue;
    }
    const auto add = [&](const Entries& entries) {
      return sums.size() == 0 ? visitor(entries) : visitor(sums.added_to(entries));
    };
    if (!scan(base, filter, add) || !sums.visit_rest(visitor)) return false;
  }
  return true;
}

}  // namespace

bool visit_sums(Scan scan, const HistoryView& view, const sealed::Filter& filter, size_t most_held,
                Visitor visitor) {
  for (std::vector<tensor::Times> left = view.periods(); !left.empty();) {
    const tensor::Times times = left.back();
    left.pop_back();
    HistoryView others = view.within(times);
    HistoryView base;
    if (!others.packs.empty()) {
      const auto largest = std::ranges::max_element(others.packs, {}, &ledger::Pack::cells);
      const tensor::Times its = base.packs.emplace_back(*largest).times;
      others.packs.erase(largest);
      others = others.within(its);
      if (times.first < its.first) left.push_back({times.first, ledger::key_before(its.first)});
      if (its.last < times.last) left.push_back({ledger::key_after(its.last), times.last});
    }
    if (!visit_over(scan, base, others, filter, most_held, visitor)) return false;
  }
  return true;
}

}  // namespace tidecp::history
