#include "tensor/labels/shared_keys.h"

#include "tensor/columns/column.h"
#include "tensor/columns/loops.h"
#include "tensor/entries/entries.h"

namespace tidecp::tensor {
namespace {

constexpr uint8_t kFormat = 1;

}  // namespace

SharedKeys::SharedKeys(std::span<const RunPointer> runs, std::vector<Labels> labels,
                       std::span<const ExtentPointer> extents) {
  labels.front() = {};
  places_ = Renumbering::of(runs, labels, extents);
  for (const Renumbering& mode : places_) keys_.push_back(mode.keys(labels[keys_.size()]));
}

// A subset is how many keys are passed over before each of its own.
void SharedKeys::write_subset(wire::Writer& writer, int mode, std::span<const Index> named) const {
  const Renumbering& places = places_.at(mode);
  std::vector<uint32_t> gaps(named.begin(), named.end());
  places.apply(gaps);
  for (Index i = 0, next = 0; i < named.size(); ++i) {
    const Index place = gaps[i];
    check(place < places.named().size() && places.named()[place] == named[i],
          "a tile names only shared keys");
    gaps[i] = place - std::exchange(next, place + 1);
  }
  writer.put(gaps.size());
  std::array<uint8_t, kMostColumnBytes> room;
  for (size_t first = 0; first < gaps.size(); first += kBlockCells) {
    const auto block = slice(gaps, first, kBlockCells);
    write_column(writer,
                 {encode_numbers(block, Style::kPatched, room.data()), room.data(), block.size()});
  }
}

Labels SharedKeys::read_subset(wire::Reader& reader, int mode) const {
  const auto size = reader.get<size_t>();
  if (std::cmp_greater_equal(mode, keys_.size()) || size > keys_[mode].size()) {
    throw Error(Code::kCorrupt, "a tile has more keys than it shares");
  }
  std::vector<Key> keys;
  keys.reserve(size);
  std::array<uint8_t, kMostColumnBytes> room{};
  std::array<uint32_t, kBlockCells> gaps;
  for (size_t next = 0; keys.size() < size;) {
    const Column column =
        read_column(reader, std::min(size - keys.size(), kBlockCells), room.data());
    if (column.coding.style == Style::kDoubles) throw Error(Code::kCorrupt, "a key is no number");
    column.numbers(gaps.data());
    for (const uint32_t gap : slice(gaps, 0, column.size)) {
      next += gap;
      if (next >= keys_[mode].size()) throw Error(Code::kCorrupt, "a key is not among the shared");
      keys.push_back(keys_[mode][next++]);
    }
  }
  return Labels(keys);
}

void SharedKeys::write(wire::Writer& writer) const {
  writer.put(kFormat);
  writer.put(keys_.size());
  for (const std::vector<Key>& keys : keys_) write_keys(writer, keys);
}

SharedKeys SharedKeys::read(wire::Reader& reader) {
  reader.format("a list of keys", 1, kFormat);
  SharedKeys shared;
  for (size_t left = reader.count(); left > 0; --left) shared.keys_.push_back(read_keys(reader));
  return shared;
}

}  // namespace tidecp::tensor
