// The wire form of entries: a version, the modes, the size, each column, and padding.
//
// A column of keys is a table of prefixes, then for each key its prefix's number and its low 32
// bits. IPv4 hosts share one prefix, and so cost 4 bytes. Where there are few distinct keys, as
// with hours, the table holds whole keys.

#include <absl/container/flat_hash_map.h>

#include "tensor/buffer.h"
#include "tensor/entries.h"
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

// Numbers the keys less their lowest `low_bits`. Gives up if there are more than `limit`.
bool tabulate(std::span<const Key> keys, int low_bits, size_t limit, std::vector<Key>& table,
              std::span<uint32_t> numbers) {
  table.clear();
  if (keys.empty()) return true;
  const auto prefix_of = [&](Key key) { return Key{key.high, key.low >> low_bits}; };
  // Most keys share one prefix, but which do not is unpredictable. So those are only listed at
  // first.
  const Key usual = prefix_of(keys[usual_place(keys, low_bits)]);
  Buffer<uint32_t> others(keys.size());
  size_t count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    const Key prefix = prefix_of(keys[i]);
    others[count] = i;
    count += ((prefix.high ^ usual.high) | (prefix.low ^ usual.low)) != 0;
  }
  std::ranges::fill(numbers, 0);
  table.push_back(usual);
  absl::flat_hash_map<Key, uint32_t> known(std::min(count, limit));
  for (const uint32_t i : std::span(others).first(count)) {
    numbers[i] = known.try_emplace(prefix_of(keys[i]), table.size()).first->second;
    if (numbers[i] == limit) return false;
    if (numbers[i] == table.size()) table.push_back(prefix_of(keys[i]));
  }
  return true;
}

// Overwrites the numbers.
void write_rare(wire::Writer& writer, std::span<uint32_t> numbers) {
  Buffer<uint32_t> rare(numbers.size());
  size_t count = 0;
  for (uint32_t& number : numbers) {
    rare[count] = number;
    count += number = number != 0;
  }
  write_numbers(writer, numbers);
  write_numbers(writer, std::span(rare).first(count));
}

void read_rare(wire::Reader& reader, std::span<uint32_t> numbers) {
  read_numbers(reader, numbers);
  const size_t count = numbers.size() - std::ranges::count(numbers, 0);
  std::vector<uint32_t> rare(count + 1);
  read_numbers(reader, std::span(rare).first(count));
  for (size_t next = 0; uint32_t& number : numbers) {
    const bool is_rare = number != 0;
    number = rare[next] * is_rare;
    next += is_rare;
  }
}

void write_keys(wire::Writer& writer, std::span<const Key> keys, std::span<uint32_t> numbers) {
  std::vector<Key> table;
  const size_t limit = std::min(kMostWholeKeys, keys.size() / 4 + 1);
  // A short start of most columns already has too many keys.
  const auto start = slice(keys, 0, 4 * kMostWholeKeys);
  const bool whole = tabulate(start, 0, limit, table, numbers.first(start.size())) &&
                     tabulate(keys, 0, limit, table, numbers);
  if (!whole) tabulate(keys, 32, keys.size(), table, numbers);
  const Form form = whole              ? Form::kWholeKeys
                    : table.size() > 2 ? Form::kRarePrefixes
                                       : Form::kPrefixes;
  writer.put(form);
  writer.put(table);
  form == Form::kRarePrefixes ? write_rare(writer, numbers) : write_numbers(writer, numbers);
  if (whole) return;
  for (size_t i = 0; i < keys.size(); ++i) numbers[i] = static_cast<uint32_t>(keys[i].low);
  write_numbers(writer, numbers);
}

std::vector<Key> read_keys(wire::Reader& reader, std::span<uint32_t> numbers) {
  const auto form = reader.get<Form>();
  if (form > Form::kRarePrefixes) throw Error(Code::kCorrupt, "keys have an unknown form");
  const auto table = reader.get<std::vector<Key>>();
  form == Form::kRarePrefixes ? read_rare(reader, numbers) : read_numbers(reader, numbers);
  std::vector<Key> keys(numbers.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    if (numbers[i] >= table.size()) throw Error(Code::kCorrupt, "a key has no prefix");
    keys[i] = table[numbers[i]];
  }
  if (form == Form::kWholeKeys) return keys;
  read_numbers(reader, numbers);
  for (size_t i = 0; i < keys.size(); ++i) keys[i].low = keys[i].low << 32 | numbers[i];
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
  std::vector<uint32_t> numbers(keys.size());
  write_padded(writer, keys.size(), [&] { write_keys(writer, keys, numbers); });
}

std::vector<Key> read_keys(wire::Reader& reader) {
  std::vector<uint32_t> numbers(read_size(reader));
  std::vector<Key> keys = read_keys(reader, numbers);
  reader.raw(reader.count());
  return keys;
}

void Entries::write(wire::Writer& writer) const {
  writer.put(kFormat);
  writer.put(keys.size());
  write_padded(writer, size(), [&] {
    std::vector<uint32_t> numbers(size());
    for (const auto& column : keys) {
      check(column.size() == size(), "the columns of entries have one length");
      write_keys(writer, column, numbers);
    }
    write_counts(writer, counts);
  });
}

std::vector<Key> read_sources(BytesView encoded) {
  wire::Reader reader(encoded);
  std::vector<uint32_t> numbers(read_shape(reader).second);
  return numbers.empty() ? std::vector<Key>() : read_keys(reader, numbers);
}

Entries Entries::read(wire::Reader& reader) {
  const auto [modes, size] = read_shape(reader);
  Entries entries;
  std::vector<uint32_t> numbers(size);
  for (size_t mode = 0; mode < modes; ++mode) entries.keys.push_back(read_keys(reader, numbers));
  entries.counts.resize(size);
  read_counts(reader, entries.counts);
  reader.raw(reader.count());
  return entries;
}

}  // namespace tidecp::tensor
