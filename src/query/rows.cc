#include "query/rows.h"

#include "tensor/entries/entries.h"

namespace tidecp::query {

// The rows with an unsure sum are listed last, and only if there are any. So a cluster below
// protocol 8, which has none, sends what its earlier nodes read.
void Rows::write(wire::Writer& writer) const {
  writer.put(width_);
  writer.varint(size());
  std::vector<uint64_t> with_unsure;
  for (size_t row = 0; row < size(); ++row) {
    writer.put(totals_[row].count);
    writer.put(totals_[row].cells);
    if (totals_[row].has_unsure()) with_unsure.push_back(row);
  }
  std::vector<Key> column(size());
  for (size_t place = 0; place < width_; ++place) {
    for (size_t row = 0; row < size(); ++row) column[row] = keys(row)[place];
    tensor::write_keys(writer, column);
  }
  if (with_unsure.empty()) return;
  writer.put(with_unsure);
  for (const uint64_t row : with_unsure) writer.put(totals_[row].unsure);
}

Rows Rows::read(wire::Reader& reader) {
  Rows rows(reader.get<size_t>());
  if (rows.width_ > kMaxModes) throw Error(Code::kCorrupt, "a row has too many keys");
  rows.totals_.resize(reader.count());
  for (Total& total : rows.totals_) {
    total.count = reader.get<Sum>();
    total.cells = reader.get<int64_t>();
  }
  rows.keys_.resize(rows.size() * rows.width_);
  for (size_t place = 0; place < rows.width_; ++place) {
    const std::vector<Key> column = tensor::read_keys(reader);
    if (column.size() != rows.size()) throw Error(Code::kCorrupt, "a row lacks a key");
    for (size_t row = 0; row < rows.size(); ++row)
      rows.keys_[row * rows.width_ + place] = column[row];
  }
  for (const uint64_t row : reader.get<wire::Added<std::vector<uint64_t>>>().value) {
    if (row >= rows.size()) throw Error(Code::kCorrupt, "an unsure sum has no row");
    rows.totals_[row].unsure = reader.get<Sum>();
  }
  return rows;
}

}  // namespace tidecp::query
