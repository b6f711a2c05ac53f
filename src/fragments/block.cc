#include "fragments/block.h"

#include "base/bytes.h"

namespace tidecp::fragments {
namespace {

// Also covers the layout of a fragment and the code's points.
constexpr uint32_t kFormatVersion = 1;

struct [[gnu::packed]] Prefix {
  uint32_t index_bytes;
  uint64_t index_checksum;  // Seeded with the block's offset.
};

BlockIndex locate(std::vector<BlockEntry> entries, uint64_t begin) {
  uint64_t end = begin;
  for (const BlockEntry& entry : entries) end += entry.size;
  return {std::move(entries), begin, end};
}

}  // namespace

std::pair<Bytes, BlockIndex> make_block(std::vector<Record> records, uint64_t offset) {
  std::vector<BlockEntry> entries;
  entries.reserve(records.size());
  for (const auto& [id, era, fragment] : records) {
    entries.push_back({id, era, static_cast<uint32_t>(fragment.size()), checksum(fragment)});
  }
  const Bytes listing = wire::encode(kFormatVersion) + wire::encode(entries);
  const Prefix prefix{static_cast<uint32_t>(listing.size()), checksum(listing, offset)};
  BlockIndex index = locate(std::move(entries), offset + sizeof prefix + listing.size());

  Bytes block;
  block.reserve(index.end - offset);
  block.append(reinterpret_cast<const char*>(&prefix), sizeof prefix).append(listing);
  for (Record& record : records) block += Bytes(std::move(record.fragment));  // Frees it.
  return {std::move(block), std::move(index)};
}

std::optional<BlockIndex> read_block_index(File& file, uint64_t offset, uint64_t file_bytes) {
  Prefix prefix{};
  const Bytes head = file.read(offset, sizeof prefix);
  if (head.size() != sizeof prefix) return std::nullopt;
  std::memcpy(&prefix, head.data(), sizeof prefix);
  const uint64_t begin = offset + sizeof prefix + prefix.index_bytes;
  if (begin > file_bytes) return std::nullopt;

  const Bytes listing = file.read(offset + sizeof prefix, prefix.index_bytes);
  if (checksum(listing, offset) != prefix.index_checksum) return std::nullopt;
  wire::Reader reader(listing);
  reader.format("a log file", 1, kFormatVersion, Code::kInvalid);
  BlockIndex index = locate(wire::decode<std::vector<BlockEntry>>(reader.rest()), begin);
  if (index.end > file_bytes) return std::nullopt;
  return index;
}

}  // namespace tidecp::fragments
