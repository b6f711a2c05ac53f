// The wire form of Rows: modes and width, then for each mode a count and that many keys, each with
// its packed row, in order of Place.

#include <array>

#include "factors/rows.h"
#include "factors/scan.h"

namespace tidecp::factors {

void Rows::write(wire::Writer& writer) const {
  writer.put(stacks_.size());
  writer.put(width_);
  for (int mode = 0; mode < modes(); ++mode) {
    writer.put(count(mode));
    for (Scan scan(stacks_[mode]); !scan.done(); scan.next()) {
      const std::span<const Word> row = scan.words().subspan(kKeyWords);
      writer.put(scan.place().key);
      writer.raw(row.data(), row.size_bytes());
    }
  }
}

Rows Rows::read(wire::Reader& reader) {
  const auto modes = reader.get<size_t>();
  if (modes > kMaxModes) throw Error(Code::kCorrupt, "rows cannot have {} modes", modes);
  Rows rows(static_cast<int>(modes), read_width(reader));
  std::array<Word, kKeyWords + kMaxRowWords> record;
  for (int mode = 0; mode < rows.modes(); ++mode) {
    BlockWriter writer(rows.width_);
    std::optional<Place> last;
    for (size_t left = reader.count(); left > 0; --left) {
      const auto key = reader.get<Key>();
      const Place place{hash(key, mode), key};
      if (last && place <= *last) throw Error(Code::kCorrupt, "rows are out of order");
      last = place;
      std::memcpy(record.data(), &key, sizeof key);
      const size_t words = read_packed_row(reader, rows.width_, record.data() + kKeyWords);
      writer.add(place.hash, std::span(record).first(kKeyWords + words));
    }
    rows.push(mode, writer.finish());
  }
  return rows;
}

}  // namespace tidecp::factors
