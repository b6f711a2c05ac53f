#include "tensor/columns/table.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

namespace tidecp::tensor {

void Table::resize(size_t rows) {
  for (int mode = 0; mode < modes; ++mode) index[mode].resize(rows);
  before.resize(rows);
  after.resize(rows);
}

size_t Table::lower_bound(const Tuple& cell, size_t first, size_t end) const {
  while (first < end) {
    const size_t middle = std::midpoint(first, end);
    precedes(this->cell(middle), cell) ? first = middle + 1 : end = middle;
  }
  return first;
}

bool Table::ascends() const {
  std::vector<uint32_t> rises(size());
  for (int mode = modes - 1; mode >= 0; --mode) {
    const Index* const indexes = index[mode].data();
    for (size_t i = 1; i < rises.size(); ++i) {
      rises[i] = (rises[i] & (indexes[i] == indexes[i - 1])) | (indexes[i] > indexes[i - 1]);
    }
  }
  return std::reduce(rises.begin(), rises.end()) + 1 >= size();
}

void Table::erase(size_t first, size_t end) {
  const auto cut = [&](auto& column) {
    column.erase(column.begin() + first, column.begin() + end);
  };
  for (int mode = 0; mode < modes; ++mode) cut(index[mode]);
  cut(before);
  cut(after);
}

void Table::append(const Table& from, size_t first, size_t end) {
  const size_t held = size();
  resize(held + end - first);
  const auto copy = [&](const auto& source, auto& column) {
    std::copy_n(source.data() + first, end - first, column.data() + held);
  };
  for (int mode = 0; mode < modes; ++mode) copy(from.index[mode], index[mode]);
  copy(from.before, before);
  copy(from.after, after);
}

void Table::gather(const Table& from, std::span<const uint32_t> rows) {
  if (&from != this) resize(rows.size());
  for (int mode = 0; mode < modes; ++mode) {
    tensor::gather(from.index[mode].data(), rows, index[mode].data());
  }
  tensor::gather(from.before.data(), rows, before.data());
  tensor::gather(from.after.data(), rows, after.data());
  resize(rows.size());
}

void Table::drop_unchanged(bool keep_zeros) {
  size_t unchanged = 0;
  for (size_t row = 0; row < size(); ++row) unchanged += before[row] == after[row];
  if (unchanged == 0) return;
  std::vector<uint32_t> rows;
  for (size_t row = 0; row < size(); ++row) {
    if (before[row] != after[row] || (keep_zeros && after[row] == 0)) rows.push_back(row);
  }
  gather(*this, rows);
}

Groups::Groups(std::span<const uint32_t> group_of, size_t groups)
    : members_(group_of.size()), starts_(groups + 2) {
  for (const uint32_t group : group_of) ++starts_[group + 2];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  for (uint32_t i = 0; i < group_of.size(); ++i) members_[starts_[group_of[i] + 1]++] = i;
}

Distinct::Distinct(std::span<const uint32_t> column) : places(column.size()) {
  absl::flat_hash_map<uint32_t, uint32_t> known;
  for (size_t row = 0; row < column.size();) {
    const uint32_t value = column[row];
    const uint32_t place = known.try_emplace(value, values.size()).first->second;
    if (place == values.size()) {
      values.push_back(value);
      counts.push_back(0);
    }
    const size_t first = row;
    row = std::find_if(column.begin() + row, column.end(),
                       [&](uint32_t other) { return other != value; }) -
          column.begin();
    std::fill(places.begin() + first, places.begin() + row, place);
    counts[place] += row - first;
  }
}

Buffer<uint32_t> Distinct::expanded() const {
  Buffer<uint32_t> column(places.size());
  gather(values.data(), places, column.data());
  return column;
}

}  // namespace tidecp::tensor
