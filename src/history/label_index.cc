#include "history/label_index.h"

#include <absl/numeric/int128.h>
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "flows/schema.h"

namespace tidecp::history {
namespace {

constexpr size_t kBlockBytes = 32;
constexpr size_t kProbes = 7;

// About one file in a hundred is then opened in vain.
constexpr uint64_t kBitsPerLabel = 10;

// More labels in one mode would each cost a read, and between them name most files.
constexpr size_t kMostLabels = 32;

// Where a label lies in a filter.
class Probe {
 public:
  Probe(int mode, Key key, uint64_t rows)
      : bits_(hash(key, kMaxModes + mode)),
        row_(absl::Uint128High64(absl::uint128(mix(bits_)) * rows)) {}

  uint64_t row() const { return row_; }

  void set_in(char* block) const {
    for (size_t i = 0; i < kProbes; ++i) block[bit(i) / 8] |= static_cast<char>(1 << bit(i) % 8);
  }
  bool is_in(const char* block) const {
    for (size_t i = 0; i < kProbes; ++i) {
      if ((block[bit(i) / 8] >> bit(i) % 8 & 1) == 0) return false;
    }
    return true;
  }

 private:
  uint8_t bit(size_t probe) const { return static_cast<uint8_t>(bits_ >> 8 * probe); }

  uint64_t bits_;
  uint64_t row_;
};

Bytes checksum_of(BytesView blocks, const LabelIndex& index, uint64_t row) {
  const uint64_t sum = checksum(blocks, index.salt + row);
  return {reinterpret_cast<const char*>(&sum), sizeof sum};
}

ByteRange place_of(const LabelIndex& index, size_t files, uint64_t row) {
  const auto slices = std::views::iota(size_t{0}, index.slices.size());
  const size_t slice = *std::ranges::partition_point(
      slices, [&](size_t it) { return index.first_row(it + 1) <= row; });
  const uint64_t bytes = LabelIndex::row_bytes(files);
  return {index.slices[slice] + (row - index.first_row(slice)) * bytes, bytes};
}

}  // namespace

uint64_t LabelIndex::rows_for(uint64_t labels, size_t files) {
  return labels * kBitsPerLabel / (files * kBlockBytes * 8) + 1;
}

uint64_t LabelIndex::row_bytes(size_t files) { return files * kBlockBytes + sizeof(uint64_t); }

uint64_t LabelIndex::first_row(size_t slice) const {
  return absl::Uint128Low64(absl::uint128(rows) * slice / slices.size());
}

uint64_t labels_to_index(const sealed::Reader& file) {
  uint64_t labels = 0;
  for (int mode = 0; mode < flows::kHour; ++mode) labels += file.label_count(mode);
  return labels;
}

Bytes make_filter(const sealed::Reader& file, uint64_t rows) {
  Bytes filter(rows * kBlockBytes, '\0');
  for (int mode = 0; mode < flows::kHour; ++mode) {
    for (size_t part = 0; part < file.directory().modes[mode].keys.size(); ++part) {
      for (const Key key : file.read_keys(mode, part)) {
        const Probe probe(mode, key, rows);
        probe.set_in(&filter[probe.row() * kBlockBytes]);
      }
    }
  }
  return filter;
}

Bytes make_slice(Team& team, const LabelIndex& index, std::vector<Bytes> filters) {
  std::vector<Bytes> parts(team.size());
  for (Bytes& filter : filters) {
    for (size_t seat = 0; seat < parts.size(); ++seat) {
      const uint64_t first = index.first_row(seat);
      parts[seat].append(filter, first * kBlockBytes,
                         (index.first_row(seat + 1) - first) * kBlockBytes);
    }
    Bytes().swap(filter);
  }
  parts = team.exchange(std::move(parts));
  const uint64_t first = index.first_row(team.seat());
  const uint64_t rows = index.first_row(team.seat() + 1) - first;
  Bytes slice;
  for (uint64_t row = 0; row < rows; ++row) {
    const size_t start = slice.size();
    for (const Bytes& part : parts) {
      for (size_t at = row * kBlockBytes; at < part.size(); at += rows * kBlockBytes)
        slice.append(part, at, kBlockBytes);
    }
    slice += checksum_of(BytesView(slice).substr(start), index, first + row);
    if (row == 0) slice.reserve(slice.size() * rows);
  }
  return slice;
}

std::vector<bool> files_to_search(const LabelIndex& index, size_t files, File& body,
                                  const sealed::Filter& filter) {
  std::vector<bool> passes(files, true);
  for (int mode = 0; mode < flows::kHour && index.rows > 0; ++mode) {
    const auto keys = filter.keys[mode] ? filter.keys[mode]->listed(kMostLabels) : std::nullopt;
    if (!keys || std::ranges::count(passes, true) == 0) continue;
    std::vector<Probe> probes;
    std::vector<ByteRange> places;
    for (const Key key : *keys)
      places.push_back(place_of(index, files, probes.emplace_back(mode, key, index.rows).row()));
    const std::vector<Bytes> rows = body.read_many(places);
    std::vector<bool> has_any(files);
    for (size_t i = 0; i < rows.size(); ++i) {
      const BytesView blocks = BytesView(rows[i]).substr(0, files * kBlockBytes);
      const bool is_sound = rows[i].size() == places[i].size &&
                            rows[i].ends_with(checksum_of(blocks, index, probes[i].row()));
      if (!is_sound) spdlog::debug("a row of a pack's index is damaged");
      for (size_t file = 0; file < files; ++file)
        has_any[file] = has_any[file] || !is_sound || probes[i].is_in(&blocks[file * kBlockBytes]);
    }
    for (size_t file = 0; file < files; ++file) passes[file] = passes[file] && has_any[file];
  }
  return passes;
}

}  // namespace tidecp::history
