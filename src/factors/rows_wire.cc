// The wire form of Rows: modes and width, then for each mode a count and that many keys, each with
// its packed row, in order of Place.

#include <array>

#include "factors/rows.h"
#include "factors/scan.h"

namespace tidecp::factors {
namespace {

Rows read_shape(wire::Reader& reader) {
  const auto modes = reader.get<size_t>();
  if (modes > kMaxModes) throw Error(Code::kCorrupt, "rows cannot have {} modes", modes);
  return {static_cast<int>(modes), read_width(reader)};
}

std::vector<Block> read_blocks(wire::Reader& reader, int mode, size_t width, size_t rows) {
  std::array<Word, kKeyWords + kMaxRowWords> record;
  BlockWriter writer(width);
  std::optional<Place> last;
  for (; rows > 0; --rows) {
    const auto key = reader.get<Key>();
    const Place place{hash(key, mode), key};
    if (last && place <= *last) throw Error(Code::kCorrupt, "rows are out of order");
    last = place;
    std::memcpy(record.data(), &key, sizeof key);
    const size_t words = read_packed_row(reader, width, record.data() + kKeyWords);
    writer.add(place.hash, std::span(record).first(kKeyWords + words));
  }
  return writer.finish();
}

}  // namespace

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
  Rows rows = read_shape(reader);
  for (int mode = 0; mode < rows.modes(); ++mode) {
    rows.push(mode, read_blocks(reader, mode, rows.width_, reader.count()));
  }
  return rows;
}

void Rows::read_in_pieces(wire::Stream& stream, absl::FunctionRef<void(const Rows&)> take) {
  constexpr size_t kPieceBytes = 1 << 20;
  const Rows empty = read_shape(stream.reader(kPieceBytes));
  const size_t width = empty.width_;
  const size_t most_rows =
      kPieceBytes / (wire::Stream::kMostKeyBytes + (mask_words(width) + width) * sizeof(Word));
  take(empty);
  for (int mode = 0; mode < empty.modes(); ++mode) {
    for (auto left = stream.get<size_t>(); left > 0;) {
      const size_t count = std::min(left, most_rows);
      Rows piece = empty;
      piece.push(mode, read_blocks(stream.reader(kPieceBytes), mode, width, count));
      take(piece);
      left -= count;
    }
  }
}

}  // namespace tidecp::factors
