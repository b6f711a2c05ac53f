#include "factors/table.h"

#include "factors/packing.h"

namespace tidecp::factors {

void Table::write(wire::Writer& writer) const {
  writer.put<size_t>(values.cols());
  writer.put(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    writer.put(keys[i]);
    write_row(writer, values.row(i).data(), values.cols());
  }
}

Table Table::read(wire::Reader& reader) {
  const size_t width = read_width(reader);
  const size_t size = reader.count(2 + mask_words(width) * sizeof(Word));
  Table table{std::vector<Key>(size), tensor::Matrix(size, width)};
  for (size_t i = 0; i < size; ++i) {
    table.keys[i] = reader.get<Key>();
    read_row(reader, table.values.row(i).data(), width);
  }
  return table;
}

}  // namespace tidecp::factors
