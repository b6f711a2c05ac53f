// The wire form of entries: a version, the modes, the size, each column, and padding.
//
// A column of keys is a table of prefixes, then for each key its prefix's number and its low 32
// bits. IPv4 hosts share one prefix, and so cost 4 bytes. Where there are few distinct keys, as
// with hours, the table holds whole keys. Numbers are packed in blocks, or in format 3 compressed
// as planes.

#include <algorithm>

#include "tensor/columns/loops.h"
#include "tensor/columns/packing.h"
#include "tensor/columns/planes.h"
#include "tensor/columns/table.h"
#include "tensor/entries/packed_entries.h"

namespace tidecp::tensor {
namespace {

constexpr uint8_t kFormat = 2;
constexpr uint8_t kCompressedFormat = 3;

// With fewer, the tables of the code cost more than they save.
constexpr size_t kLeastCompressed = 8192;

// Format 1 had only the first two, and only format 3 has the last.
enum class Form : uint8_t {
  kPrefixes,
  kWholeKeys,
  kRarePrefixes,  // A bit for each key says whether its number is listed. The others' is zero.
  kPlanes,
};

constexpr size_t kMostWholeKeys = 64;
constexpr size_t kUsualBytesPerEntry = 16;

// Identical entries pack to almost nothing. Padding keeps to this, so that a reader can bound what
// it allocates by what it was sent.
constexpr size_t kMostEntriesPerByte = 2;

// Lists keys, and gives each its place in the list.
class KeyTable {
 public:
  KeyTable(Key first, size_t most_keys)
      : keys_{first}, known_(std::bit_ceil(8 * most_keys + 1), 0) {
    keys_.reserve(most_keys + 1);
  }

  size_t size() const { return keys_.size(); }
  std::span<const Key> keys() const { return keys_; }

  // A slot remembers only its last key. One that is forgotten is listed again, which is harmless.
  uint32_t number_of(Key key) {
    uint32_t& number = known_[hash(key) & (known_.size() - 1)];
    if (keys_[number] == key) return number;
    keys_.push_back(key);
    return number = keys_.size() - 1;
  }

  // As wire::encode() would write the list, which takes several times as long.
  void write(wire::Writer& writer) const {
    writer.put(keys_.size());
    Buffer<uint8_t> bytes(keys_.size() * 2 * kMostVarintBytes);
    uint8_t* next = bytes.data();
    for (const Key key : keys_) next = put_varint(key.low, put_varint(key.high, next));
    writer.raw(bytes.data(), next - bytes.data());
  }

  static Buffer<Key> read(wire::Reader& reader) {
    Buffer<Key> keys(reader.count(2));
    for (Key& key : keys) key = {get_varint(reader), get_varint(reader)};
    return keys;
  }

 private:
  static constexpr size_t kMostVarintBytes = 10;
  static constexpr uint64_t kGoesOn = 0x8080808080808080;

  // These two take the first eight bytes of a number at once.
  static uint8_t* put_varint(uint64_t value, uint8_t* out) {
    uint64_t word = (value & 0x0fffffff) | (value << 4 & 0x0fffffff00000000);
    word = (word & 0x00003fff00003fff) | (word << 2 & 0x3fff00003fff0000);
    word = (word & 0x007f007f007f007f) | (word << 1 & 0x7f007f007f007f00) | kGoesOn;
    std::memcpy(out, &word, sizeof word);
    out[8] = value >> 56 | 0x80;
    out[9] = 1;
    out += (std::bit_width(value | 1) + 6) / 7;
    out[-1] &= 0x7f;
    return out;
  }

  static uint64_t get_varint(wire::Reader& reader) {
    const BytesView rest = reader.rest();
    if (rest.size() < kMostVarintBytes) return reader.varint();
    uint64_t word = 0;
    std::memcpy(&word, rest.data(), sizeof word);
    const auto ninth = static_cast<uint8_t>(rest[8]);
    const uint64_t ends = ~word & kGoesOn;
    if (ends == 0 && ninth >= 0x80) return reader.varint();
    reader.raw(std::countr_zero(ends) / 8 + 1);
    word &= (ends - 1) & ~ends;
    word = (word & 0x007f007f007f007f) | (word >> 1 & 0x3f803f803f803f80);
    word = (word & 0x00003fff00003fff) | (word >> 2 & 0x0fffc0000fffc000);
    word = (word & 0x0fffffff) | (word >> 4 & 0x00fffffff0000000);
    return word | (ends == 0 ? uint64_t{ninth} << 56 : 0);
  }

  Buffer<Key> keys_;
  Buffer<uint32_t> known_;
};

// Returns false, and writes nothing, if the column has too many distinct keys. A short start of
// most columns shows that.
bool write_whole_keys(wire::Writer& writer, KeySpan keys, std::span<uint32_t> numbers) {
  constexpr size_t kAtOnce = 2 * kMostWholeKeys;
  const size_t limit = std::min(kMostWholeKeys, keys.size() / 4 + 1);
  KeyTable table(keys[0], limit);
  for (size_t start = 0; start < keys.size(); start += kAtOnce) {
    keys.slice(start, kAtOnce).for_each_streak([&](Key key, size_t first, size_t end) {
      std::ranges::fill(numbers.subspan(start + first, end - first), table.number_of(key));
    });
    if (table.size() > limit) return false;
  }
  writer.put(Form::kWholeKeys);
  table.write(writer);
  write_numbers(writer, numbers);
  return true;
}

// The places of the numbers that are not zero.
Buffer<uint32_t> list_nonzero(std::span<const uint32_t> numbers) {
  Buffer<uint32_t> places(numbers.size() - std::ranges::count(numbers, 0U) + 1);
  size_t count = 0;
  for (uint32_t i = 0; places.size() > 1 && i < numbers.size(); ++i) {
    places[count] = i;
    count += numbers[i] != 0;
  }
  places.pop_back();
  return places;
}

void expect_listed(std::span<const uint32_t> numbers, size_t listed) {
  uint32_t last = 0;
  for (const uint32_t number : numbers) last = std::max(last, number);
  if (!numbers.empty() && last >= listed) throw Error(Code::kCorrupt, "a key has no prefix");
}

KeyColumn look_up_whole_keys(std::span<const Key> table, Buffer<uint32_t> numbers) {
  expect_listed(numbers, table.size());
  KeyColumn column;
  column.prefix = usual_prefix(table);
  const auto is_other = [&](Key key) { return prefix_of(key) != column.prefix; };
  if (std::ranges::any_of(table, is_other)) {
    for (uint32_t i = 0; i < numbers.size(); ++i) {
      if (!is_other(table[numbers[i]])) continue;
      column.places.push_back(i);
      column.others.push_back(table[numbers[i]]);
    }
  }
  for (uint32_t& number : numbers) number = table[number].low;
  column.lows = std::move(numbers);
  return column;
}

// A prefix without its lowest 32 bits.
constexpr Key shifted(Key key) { return {key.high, key.low >> 32}; }

// The table's three words, the gaps between the other keys, their prefixes' numbers, and the low
// bits of all. A prefix's first use has the number zero, and one that equals the usual has one.
void write_as_planes(wire::Writer& writer, const KeyColumn& column) {
  KeyTable table(shifted(column.prefix), column.others.size());
  Buffer<uint32_t> gaps(column.others.size());
  Buffer<uint32_t> numbers(column.others.size());
  for (size_t k = 0; k < numbers.size(); ++k) {
    gaps[k] = column.places[k] - (k == 0 ? 0 : column.places[k - 1] + 1);
    const size_t listed = table.size();
    const uint32_t number = table.number_of(shifted(column.others[k]));
    numbers[k] = number == listed ? 0 : number + 1;
  }
  writer.put(Form::kPlanes);
  writer.put(table.size());
  writer.put(numbers.size());
  Buffer<uint32_t> words(table.size());
  for (int word = 0; word < 3; ++word) {
    std::ranges::transform(table.keys(), words.begin(),
                           [word](Key key) { return word == 2 ? key.low : key.high >> 32 * word; });
    write_planes(writer, words);
  }
  write_planes(writer, gaps);
  write_planes(writer, numbers);
  write_planes(writer, column.lows);
}

KeyColumn read_as_planes(wire::Reader& reader, size_t size) {
  const auto listed = reader.get<size_t>();
  const auto others = reader.get<size_t>();
  if (others > size || listed - 1 > others) throw Error(Code::kCorrupt, "keys have a wrong table");
  const auto read_column = [&](size_t length) {
    Buffer<uint32_t> numbers(length);
    read_planes(reader, numbers);
    return numbers;
  };
  const std::array words{read_column(listed), read_column(listed), read_column(listed)};
  const auto prefix = [&](size_t number) {
    return Key{uint64_t{words[1][number]} << 32 | words[0][number],
               uint64_t{words[2][number]} << 32};
  };
  KeyColumn column;
  column.prefix = prefix(0);
  column.places = read_column(others);
  const Buffer<uint32_t> numbers = read_column(others);
  column.lows = read_column(size);
  column.others.resize(others);
  for (size_t k = 0, next_place = 0, newest = 0; k < others; ++k) {
    const size_t place = next_place + column.places[k];
    newest += numbers[k] == 0 ? 1 : 0;
    const size_t number = numbers[k] == 0 ? newest : numbers[k] - 1;
    if (place >= size || number >= listed) throw Error(Code::kCorrupt, "a key has no prefix");
    column.places[k] = place;
    column.others[k] = prefix(number);
    column.others[k].low |= column.lows[place];
    next_place = place + 1;
  }
  return column;
}

size_t read_size(wire::Reader& reader) {
  const auto size = reader.get<size_t>();
  if (size / kMostEntriesPerByte > reader.rest().size()) {
    throw Error(Code::kCorrupt, "{} items cannot fit in {} bytes", size, reader.rest().size());
  }
  return size;
}

struct Shape {
  uint32_t format = 0;
  size_t modes = 0;
  size_t size = 0;
};

Shape read_shape(wire::Reader& reader) {
  const Shape shape{reader.format("a batch", 1, kCompressedFormat), reader.get<size_t>(),
                    read_size(reader)};
  if (shape.modes > kMaxModes || (shape.modes < kMinModes && shape.size > 0)) {
    throw Error(Code::kCorrupt, "entries have {} modes", shape.modes);
  }
  return shape;
}

template <class WriteItems>
void write_padded(wire::Writer& writer, size_t size, WriteItems write_items) {
  writer.put(size);
  const size_t end = writer.size() + size / kMostEntriesPerByte;
  write_items();
  writer.put(Bytes(end - std::min(end, writer.size()), '\0'));
}

}  // namespace

void KeyColumn::write_keys(wire::Writer& writer) const {
  Buffer<uint32_t> numbers(size());
  if (size() > 0 && write_whole_keys(writer, all(), numbers)) return;
  KeyTable table(shifted(prefix), others.size());
  Buffer<uint32_t> of_others(others.size());
  for (size_t k = 0; k < others.size(); ++k) of_others[k] = table.number_of(shifted(others[k]));
  const bool are_rare = table.size() > 2;
  writer.put(are_rare ? Form::kRarePrefixes : Form::kPrefixes);
  table.write(writer);
  std::ranges::fill(numbers, 0);
  for (size_t k = 0; k < places.size(); ++k) numbers[places[k]] = are_rare ? 1 : of_others[k];
  write_numbers(writer, numbers);
  if (are_rare) write_numbers(writer, of_others);
  write_numbers(writer, lows);
}

KeyColumn KeyColumn::read_keys(wire::Reader& reader, size_t size) {
  const auto form = reader.get<Form>();
  if (form == Form::kPlanes) return read_as_planes(reader, size);
  if (form > Form::kPlanes) throw Error(Code::kCorrupt, "keys have an unknown form");
  const Buffer<Key> table = KeyTable::read(reader);
  Buffer<uint32_t> numbers(size);
  read_numbers(reader, numbers);
  if (form == Form::kWholeKeys) return look_up_whole_keys(table, std::move(numbers));

  KeyColumn column;
  column.places = list_nonzero(numbers);
  Buffer<uint32_t> of_others(column.places.size());
  form == Form::kRarePrefixes ? read_numbers(reader, of_others)
                              : gather(numbers.data(), column.places, of_others.data());
  expect_listed(of_others, table.size());
  if (size == 0) return column;
  expect_listed(std::array{0U}, table.size());
  column.prefix = {table[0].high, table[0].low << 32};
  read_numbers(reader, column.lows = std::move(numbers));
  column.others.resize(of_others.size());
  for (size_t k = 0; k < of_others.size(); ++k) {
    const auto [high, low] = table[of_others[k]];
    column.others[k] = {high, low << 32 | column.lows[column.places[k]]};
  }
  return column;
}

void write_keys(wire::Writer& writer, std::span<const Key> keys) {
  write_padded(writer, keys.size(), [&] { KeyColumn(keys).write_keys(writer); });
}

std::vector<Key> read_keys(wire::Reader& reader) {
  std::vector<Key> keys = KeyColumn::read_keys(reader, read_size(reader)).to_vector();
  reader.raw(reader.count());
  return keys;
}

void PackedEntries::write(wire::Writer& writer) const {
  if (writer.size() == 0) writer.reserve(size() * kUsualBytesPerEntry);
  writer.put(kFormat);
  writer.put(keys.size());
  write_padded(writer, size(), [&] {
    for (const KeyColumn& column : keys) column.write_keys(writer);
    write_counts(writer, counts);
  });
}

Bytes PackedEntries::compressed() const {
  if (size() < kLeastCompressed) return wire::encode(*this);
  wire::Writer writer;
  writer.reserve(size() * kUsualBytesPerEntry);
  writer.put(kCompressedFormat);
  writer.put(keys.size());
  write_padded(writer, size(), [&] {
    Buffer<uint32_t> numbers(size());
    for (const KeyColumn& column : keys) {
      if (!write_whole_keys(writer, column.all(), numbers)) write_as_planes(writer, column);
    }
    const bool are_whole = to_whole(counts, numbers.data());
    writer.put(are_whole);
    are_whole ? write_planes(writer, numbers) : write_counts(writer, counts);
  });
  return writer.take();
}

std::vector<Key> read_sources(BytesView encoded) {
  wire::Reader reader(encoded);
  const size_t size = read_shape(reader).size;
  return size == 0 ? std::vector<Key>() : KeyColumn::read_keys(reader, size).to_vector();
}

PackedEntries PackedEntries::read(wire::Reader& reader) {
  const auto [format, modes, size] = read_shape(reader);
  PackedEntries entries;
  for (size_t mode = 0; mode < modes; ++mode)
    entries.keys.push_back(KeyColumn::read_keys(reader, size));
  entries.counts.resize(size);
  if (format == kCompressedFormat && reader.get<bool>()) {
    Buffer<uint32_t> whole(size);
    read_planes(reader, whole);
    std::ranges::copy(whole, entries.counts.begin());
  } else {
    read_counts(reader, entries.counts);
  }
  reader.raw(reader.count());
  return entries;
}

void Entries::write(wire::Writer& writer) const { PackedEntries(*this).write(writer); }

Entries Entries::read(wire::Reader& reader) { return PackedEntries::read(reader).unpacked(); }

}  // namespace tidecp::tensor
