// The wire form of entries: a version, the modes, the size, each column, and padding.
//
// A column of keys is a table of prefixes, then for each key its prefix's number and its low 32
// bits. IPv4 hosts share one prefix, and so cost 4 bytes. Where there are few distinct keys, as
// with hours, the table holds whole keys.

#include <algorithm>

#include "tensor/buffer.h"
#include "tensor/entries.h"
#include "tensor/hashing.h"
#include "tensor/loops.h"
#include "tensor/packing.h"

namespace tidecp::tensor {
namespace {

constexpr uint8_t kFormat = 2;

// Format 1 had only the first two.
enum class Form : uint8_t {
  kPrefixes,
  kWholeKeys,
  kRarePrefixes,  // A bit for each key says whether its number is listed. The others' is zero.
};

constexpr size_t kMostWholeKeys = 64;

// Identical entries pack to almost nothing. Padding keeps to this, so that a reader can bound what
// it allocates by what it was sent.
constexpr size_t kMostEntriesPerByte = 2;

// The place of a key whose prefix most of the first few keys have, if any prefix is so common.
size_t usual_place(std::span<const Key> keys, int low_bits) {
  size_t place = 0;
  for (size_t i = 0, lead = 0; i < std::min<size_t>(keys.size(), 16); ++i) {
    if (lead == 0) place = i;
    lead += keys[i].high == keys[place].high && (keys[i].low ^ keys[place].low) >> low_bits == 0
                ? 1
                : -1;
  }
  return place;
}

// A column of keys less their lowest bits. Most have the first prefix of the table.
struct Prefixes {
  std::vector<Key> table;
  Buffer<uint32_t> places;   // Of the keys that have another.
  Buffer<uint32_t> numbers;  // Of their prefixes.

  // Gives up if there are more than `limit`. Sets `lows` to the lowest 32 bits of each key.
  bool tabulate(std::span<const Key> keys, int low_bits, size_t limit, uint32_t* lows);

  // Overwrites `all`, which has a place for each key.
  void write(wire::Writer& writer, Form form, std::span<uint32_t> all) const;
};

bool Prefixes::tabulate(std::span<const Key> keys, int low_bits, size_t limit, uint32_t* lows) {
  table.clear();
  if (keys.empty()) return true;
  const auto prefix_of = [&](Key key) { return Key{key.high, key.low >> low_bits}; };
  const Key usual = keys[usual_place(keys, low_bits)];
  places.resize(keys.size() + 16);
  places.resize(list_unlike(keys, usual, low_bits, lows, places.data()));
  numbers.resize(places.size());
  table.reserve(std::min(places.size(), limit) + 1);
  table.push_back(prefix_of(usual));

  // A slot remembers only its last prefix. One that is forgotten is listed again, which is
  // harmless.
  std::vector<uint32_t> known(std::bit_ceil(8 * std::min(places.size(), limit) + 1));
  for (size_t i = 0; i < places.size(); ++i) {
    const Key prefix = prefix_of(keys[places[i]]);
    uint32_t& number = known[hash(prefix) & (known.size() - 1)];
    if (table[number] != prefix) {
      if (table.size() == limit) return false;
      number = table.size();
      table.push_back(prefix);
    }
    numbers[i] = number;
  }
  return true;
}

void Prefixes::write(wire::Writer& writer, Form form, std::span<uint32_t> all) const {
  writer.put(form);
  writer.put(table);
  const bool are_rare = form == Form::kRarePrefixes;
  std::ranges::fill(all, 0);
  for (size_t i = 0; i < places.size(); ++i) all[places[i]] = are_rare ? 1 : numbers[i];
  write_numbers(writer, all);
  if (are_rare) write_numbers(writer, numbers);
}

void write_column(wire::Writer& writer, std::span<const Key> keys) {
  Prefixes prefixes;
  Buffer<uint32_t> lows(keys.size());
  const size_t limit = std::min(kMostWholeKeys, keys.size() / 4 + 1);
  // A short start of most columns already has too many keys.
  if (prefixes.tabulate(slice(keys, 0, 4 * kMostWholeKeys), 0, limit, lows.data()) &&
      prefixes.tabulate(keys, 0, limit, lows.data())) {
    return prefixes.write(writer, Form::kWholeKeys, lows);
  }
  prefixes.tabulate(keys, 32, keys.size(), lows.data());
  Buffer<uint32_t> all(keys.size());
  prefixes.write(writer, prefixes.table.size() > 2 ? Form::kRarePrefixes : Form::kPrefixes, all);
  write_numbers(writer, lows);
}

void read_rare(wire::Reader& reader, std::span<uint32_t> numbers) {
  read_numbers(reader, numbers);
  const size_t count = numbers.size() - std::ranges::count(numbers, 0U);
  std::vector<uint32_t> rare(count + 1);
  read_numbers(reader, std::span(rare).first(count));
  for (size_t next = 0; uint32_t& number : numbers) {
    const bool is_rare = number != 0;
    number = rare[next] * is_rare;
    next += is_rare;
  }
}

std::vector<Key> read_column(wire::Reader& reader, size_t size) {
  const auto form = reader.get<Form>();
  if (form > Form::kRarePrefixes) throw Error(Code::kCorrupt, "keys have an unknown form");
  auto table = reader.get<std::vector<Key>>();
  Buffer<uint32_t> numbers(size);
  form == Form::kRarePrefixes ? read_rare(reader, numbers) : read_numbers(reader, numbers);
  uint32_t last = 0;
  for (const uint32_t number : numbers) last = std::max(last, number);
  if (size > 0 && last >= table.size()) throw Error(Code::kCorrupt, "a key has no prefix");
  if (form != Form::kWholeKeys) {
    for (Key& prefix : table) prefix.low <<= 32;
  }

  // The keys are made a block at a time, so that their memory is written only once.
  std::vector<Key> keys;
  keys.reserve(size);
  std::array<uint32_t, kBlockCells> lows{};
  std::array<Key, kBlockCells> block;
  for (size_t first = 0; first < size; first += kBlockCells) {
    const auto some = slice(numbers, first, kBlockCells);
    if (form != Form::kWholeKeys) read_numbers(reader, slice(lows, 0, some.size()));
    for (size_t i = 0; i < some.size(); ++i) {
      block[i] = {table[some[i]].high, table[some[i]].low | lows[i]};
    }
    keys.insert(keys.end(), block.begin(), block.begin() + some.size());
  }
  return keys;
}

size_t read_size(wire::Reader& reader) {
  const auto size = reader.get<size_t>();
  if (size / kMostEntriesPerByte > reader.rest().size()) {
    throw Error(Code::kCorrupt, "{} items cannot fit in {} bytes", size, reader.rest().size());
  }
  return size;
}

// The modes and the size.
std::pair<size_t, size_t> read_shape(wire::Reader& reader) {
  reader.format("a batch", 1, kFormat);
  const auto modes = reader.get<size_t>();
  const size_t size = read_size(reader);
  if (modes > kMaxModes || (modes < kMinModes && size > 0)) {
    throw Error(Code::kCorrupt, "entries have {} modes", modes);
  }
  return {modes, size};
}

template <class WriteItems>
void write_padded(wire::Writer& writer, size_t size, WriteItems write_items) {
  writer.put(size);
  const size_t end = writer.size() + size / kMostEntriesPerByte;
  write_items();
  writer.put(Bytes(end - std::min(end, writer.size()), '\0'));
}

}  // namespace

void write_keys(wire::Writer& writer, std::span<const Key> keys) {
  write_padded(writer, keys.size(), [&] { write_column(writer, keys); });
}

std::vector<Key> read_keys(wire::Reader& reader) {
  std::vector<Key> keys = read_column(reader, read_size(reader));
  reader.raw(reader.count());
  return keys;
}

void Entries::write(wire::Writer& writer) const {
  writer.put(kFormat);
  writer.put(keys.size());
  write_padded(writer, size(), [&] {
    for (const auto& column : keys) {
      check(column.size() == size(), "the columns of entries have one length");
      write_column(writer, column);
    }
    write_counts(writer, counts);
  });
}

std::vector<Key> read_sources(BytesView encoded) {
  wire::Reader reader(encoded);
  const size_t size = read_shape(reader).second;
  return size == 0 ? std::vector<Key>() : read_column(reader, size);
}

Entries Entries::read(wire::Reader& reader) {
  const auto [modes, size] = read_shape(reader);
  Entries entries;
  for (size_t mode = 0; mode < modes; ++mode) entries.keys.push_back(read_column(reader, size));
  entries.counts.resize(size);
  read_counts(reader, entries.counts);
  reader.raw(reader.count());
  return entries;
}

}  // namespace tidecp::tensor
