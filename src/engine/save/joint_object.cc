#include "engine/save/joint_object.h"

#include "base/bytes.h"

namespace tidecp::engine {
namespace {

// It is stored as it lies in memory.
struct TableEntry {
  uint64_t offset = 0;  // From the start of the part.
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

}  // namespace

std::optional<Bytes> encode_part(ObjectEncoder& encoder, uint64_t most_bytes) {
  Bytes part(encoder.segments() * sizeof(TableEntry), '\0');
  for (size_t i = 0; i < encoder.segments(); ++i) {
    const Bytes segment = encoder.take(i);
    if (part.size() + segment.size() > most_bytes) return std::nullopt;
    const TableEntry entry{part.size(), segment.size(), checksum(segment)};
    std::memcpy(&part[i * sizeof entry], &entry, sizeof entry);
    part += segment;
  }
  return part;
}

std::vector<Bytes> read_parts(objects::Store& objects, std::span<const SegmentPlace> segments) {
  const std::vector<fragments::Extent>& parts = segments.front().checkpoint->parts;
  const std::shared_ptr<File> file =
      objects.open({parts.back().object, 0, parts.back().offset + parts.back().bytes});
  std::vector<ByteRange> ranges(segments.size());
  for (size_t i = 0; i < segments.size(); ++i) {
    ranges[i] = {parts[segments[i].writer].offset + segments[i].segment * sizeof(TableEntry),
                 sizeof(TableEntry)};
  }
  std::vector<TableEntry> entries(segments.size());
  for (size_t i = 0; const Bytes& bytes : file->read_many(ranges)) {
    bytes.copy(reinterpret_cast<char*>(&entries[i]), sizeof(TableEntry));
    ranges[i] = {parts[segments[i].writer].offset + entries[i].offset, entries[i].bytes};
    ++i;
  }
  std::vector<Bytes> found = file->read_many(ranges);
  for (size_t i = 0; i < found.size(); ++i) {
    if (checksum(found[i]) != entries[i].checksum) {
      throw Error(Code::kCorrupt, "a checkpoint's segment fails its checksum");
    }
  }
  return found;
}

}  // namespace tidecp::engine
