#include "sealed/directory.h"

#include <map>

#include "base/bytes.h"
#include "base/wire.h"
#include "tensor/columns/loops.h"

namespace tidecp::sealed {
namespace {

// It is stored as it lies in memory, which is little-endian.
struct Trailer {
  static constexpr std::array kMagic{'t', 'i', 'd', 'e', 's', 'e', 'a', 'l'};

  uint64_t directory_bytes = 0;
  uint64_t checksum = 0;
  std::array<char, 8> magic = kMagic;
};

enum class Kind : uint32_t { kSummary = 1, kPages, kModes };

// Every kind of section is at this version so far. It also covers the parts that the section lists.
constexpr uint32_t kVersion = 1;

// The body of each section, which starts with its version.
using Sections = std::map<Kind, Bytes>;

template <class Contents>
Bytes make_section(const Contents& contents) {
  return wire::encode(kVersion) + wire::encode(contents);
}

template <class Contents>
Contents open_section(const Sections& sections, Kind kind, std::string_view name) {
  const auto found = sections.find(kind);
  if (found == sections.end()) throw Error(Code::kCorrupt, "a sealed file has no {}", name);
  wire::Reader reader(found->second);
  reader.format(fmt::format("a sealed file's {}", name), kVersion, kVersion);
  return wire::decode<Contents>(reader.rest());
}

void require(bool holds, std::string_view flaw) {
  if (!holds) throw Error(Code::kCorrupt, "a sealed file {}", flaw);
}

Trailer read_trailer(File& file, uint64_t file_bytes) {
  Trailer trailer;
  require(file_bytes >= sizeof trailer, "is too short to have a trailer");
  const Bytes bytes = file.read(file_bytes - sizeof trailer, sizeof trailer);
  require(bytes.size() == sizeof trailer, "ends before its trailer");
  std::memcpy(&trailer, bytes.data(), sizeof trailer);
  require(trailer.magic == Trailer::kMagic, "does not end with its trailer");
  require(trailer.directory_bytes <= file_bytes - sizeof trailer, "is shorter than its directory");
  return trailer;
}

void check_summary(const Summary& summary) {
  require(kMinModes <= summary.modes && summary.modes <= kMaxModes, "has a bad number of modes");
  require(summary.values <= tensor::Values::kBinary, "has an unknown kind of values");
  require(summary.atom <= Atom::kSegment, "has an unknown kind of positions");
  for (size_t i = 0; i < summary.tiles.size(); ++i) {
    const Range tile = summary.tiles[i];
    require(tile.first <= tile.last && (i == 0 || summary.tiles[i - 1].last < tile.first),
            "has tiles out of order");
  }
}

// Parts may not overlap, so that reading all of them costs no more than reading the file.
void check_parts(const Directory& directory, uint64_t end) {
  uint64_t next = 0;
  const auto place = [&](const Part& part) {
    require(next <= part.offset && part.offset <= end && part.end() <= end, "has a misplaced part");
    next = part.end();
  };
  const Range* previous = nullptr;
  for (const auto& [part, range, totals] : directory.pages) {
    place(part);
    const bool follows = previous == nullptr || previous->last < range.first ||
                         (*previous == range && range.first == range.last);
    require(follows && range.first <= range.last, "has pages out of order");
    require(0 < totals.nonzeros && totals.nonzeros <= kMostPageCells, "has a page of a bad size");
    previous = &range;
  }
  require(directory.modes.size() == directory.summary.modes, "lacks the labels of a mode");
  for (const Mode& mode : directory.modes) {
    require(mode.keys.size() == tensor::divide_up(mode.labels, kPartKeys), "lacks some keys");
    for (const KeysEntry& entry : mode.keys) place(entry.part);
    uint32_t indexed = 0;
    for (const IndexEntry& entry : mode.index) {
      place(entry.part);
      require(std::exchange(indexed, entry.end_number) < entry.end_number, "has an unsorted index");
    }
    require(indexed == mode.labels, "has an index of other labels");
  }
}

}  // namespace

void Part::expect(BytesView found, std::string_view what) const {
  if (found.size() == bytes && tidecp::checksum(found) == checksum) return;
  throw Error(Code::kCorrupt, "a sealed file's {} at byte {} {}", what, offset,
              found.size() == bytes ? "fails its checksum" : "is cut short");
}

Identity write_directory(File& file, uint64_t offset, const Directory& directory) {
  Bytes bytes = wire::encode(Sections{{Kind::kSummary, make_section(directory.summary)},
                                      {Kind::kPages, make_section(directory.pages)},
                                      {Kind::kModes, make_section(directory.modes)}});
  const Trailer trailer{bytes.size(), checksum(bytes)};
  bytes.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  file.write(offset, bytes);
  file.truncate(offset + bytes.size());
  return {offset + bytes.size(), trailer.checksum};
}

Identity identify(File& file) {
  const uint64_t bytes = file.size();
  return {bytes, read_trailer(file, bytes).checksum};
}

Directory read_directory(File& file, Identity expected) {
  if (const uint64_t size = file.size(); size != expected.bytes) {
    throw Error(Code::kCorrupt, "a sealed file has {} bytes, and should have {}", size,
                expected.bytes);
  }
  const Trailer trailer = read_trailer(file, expected.bytes);
  require(trailer.checksum == expected.checksum, "is not the one that was asked for");
  const uint64_t offset = expected.bytes - sizeof trailer - trailer.directory_bytes;
  const Bytes bytes = file.read(offset, trailer.directory_bytes);
  require(checksum(bytes) == expected.checksum, "has a directory that fails its checksum");

  const auto sections = wire::decode<Sections>(bytes);
  Directory directory{open_section<Summary>(sections, Kind::kSummary, "summary"),
                      open_section<std::vector<PageEntry>>(sections, Kind::kPages, "list of pages"),
                      open_section<std::vector<Mode>>(sections, Kind::kModes, "list of labels")};
  check_summary(directory.summary);
  check_parts(directory, offset);
  directory.pages.shrink_to_fit();
  return directory;
}

}  // namespace tidecp::sealed
