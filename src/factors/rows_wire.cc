// The wire form of Rows: modes and width, then for each mode a count and that many keys, each with
// its packed row, in order of Place.

#include <array>

#include "base/parallel.h"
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

// Some of a mode's rows in their wire form.
struct Encoded {
  size_t rows = 0;
  Bytes bytes;
};

// As wire::Writer does, which is several times slower for being safe to call anywhere.
char* put_varint(uint64_t value, char* out) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out = static_cast<char>(value);
  return out + 1;
}

Encoded encode(Layers layers, HashRange range) {
  constexpr size_t kMostRowBytes = wire::Stream::kMostKeyBytes + kMaxRowWords * sizeof(Word);
  std::array<char, 16 * kMostRowBytes> buffer;
  char* out = buffer.data();
  Encoded encoded;
  for (Scan scan(layers, range); !scan.done(); scan.next(), ++encoded.rows) {
    if (out > buffer.end() - kMostRowBytes)
      encoded.bytes.append(buffer.data(), std::exchange(out, buffer.data()));
    out = put_varint(scan.place().key.low, put_varint(scan.place().key.high, out));
    const std::span<const Word> row = scan.words().subspan(kKeyWords);
    std::memcpy(out, row.data(), row.size_bytes());
    out += row.size_bytes();
  }
  encoded.bytes.append(buffer.data(), out);
  encoded.bytes.shrink_to_fit();
  return encoded;
}

}  // namespace

void Rows::write(wire::Writer& writer) const {
  constexpr size_t kMostCountBytes = 10;
  constexpr size_t kSpareOneIn = 8;  // So that what follows the rows seldom moves them.
  std::vector<std::vector<Encoded>> by_mode;
  size_t bytes = writer.size() + 2 * kMostCountBytes;
  for (const Stack& stack : stacks_) {
    const std::vector<HashRange> shares = shares_of(stack);
    std::vector<Encoded>& parts = by_mode.emplace_back(shares.size());
    parallel_for(shares.size(), [&](size_t i, int) { parts[i] = encode(stack, shares[i]); });
    for (const Encoded& part : parts) bytes += part.bytes.size() + kMostCountBytes;
  }
  writer.reserve(bytes + bytes / kSpareOneIn);
  writer.put(stacks_.size());
  writer.put(width_);
  for (std::vector<Encoded>& parts : by_mode) {
    size_t rows = 0;
    for (const Encoded& part : parts) rows += part.rows;
    writer.put(rows);
    for (Encoded& part : parts) {
      const Bytes some = std::move(part.bytes);
      writer.raw(some.data(), some.size());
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
