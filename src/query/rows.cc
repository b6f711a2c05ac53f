#include "query/rows.h"

#include "tensor/entries.h"

namespace tidecp::query {

void Rows::write(wire::Writer& writer) const {
  writer.put(width_);
  writer.put(totals_);
  std::vector<Key> column(size());
  for (size_t place = 0; place < width_; ++place) {
    for (size_t row = 0; row < size(); ++row) column[row] = keys(row)[place];
    tensor::write_keys(writer, column);
  }
}

Rows Rows::read(wire::Reader& reader) {
  Rows rows(reader.get<size_t>());
  if (rows.width_ > kMaxModes) throw Error(Code::kCorrupt, "a row has too many keys");
  rows.totals_ = reader.get<std::vector<Total>>();
  rows.keys_.resize(rows.size() * rows.width_);
  for (size_t place = 0; place < rows.width_; ++place) {
    const std::vector<Key> column = tensor::read_keys(reader);
    if (column.size() != rows.size()) throw Error(Code::kCorrupt, "a row lacks a key");
    for (size_t row = 0; row < rows.size(); ++row)
      rows.keys_[row * rows.width_ + place] = column[row];
  }
  return rows;
}

}  // namespace tidecp::query
