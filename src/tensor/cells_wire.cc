// The wire form of cells, and so of a tile in a checkpoint: a version, the scaling, the keys of
// each mode, and each run block by block, in columns.

#include "tensor/cells.h"
#include "tensor/run_builder.h"

namespace tidecp::tensor {
namespace {

constexpr uint8_t kFormat = 1;

void write_run(wire::Writer& writer, const Run& run) {
  writer.put(run.size());
  Run::Pieces buffer;
  std::array<Index, kBlockCells> indexes;
  std::array<double, kBlockCells> counts;
  for (size_t block = 0; block < run.blocks(); ++block) {
    const std::span<const Piece> pieces = run.decode(block, buffer);
    for (int mode = 0; mode < run.kind().modes; ++mode) {
      run.decode(block, mode, indexes);
      write_numbers(writer, {indexes.data(), pieces.size()});
    }
    for (const auto count : {&Piece::before, &Piece::after}) {
      std::ranges::transform(pieces, counts.begin(), count);
      write_counts(writer, {counts.data(), pieces.size()});
    }
  }
}

void read_block(wire::Reader& reader, std::span<const Labels> labels, std::span<Piece> pieces) {
  std::array<Index, kBlockCells> indexes;
  for (size_t mode = 0; mode < labels.size(); ++mode) {
    read_numbers(reader, {indexes.data(), pieces.size()});
    for (size_t i = 0; i < pieces.size(); ++i) {
      if (indexes[i] >= labels[mode].size()) throw Error(Code::kCorrupt, "a cell has no key");
      pieces[i].cell[mode] = indexes[i];
    }
  }
  std::array<double, kBlockCells> counts;
  for (const auto count : {&Piece::before, &Piece::after}) {
    read_counts(reader, {counts.data(), pieces.size()});
    for (size_t i = 0; i < pieces.size(); ++i) pieces[i].*count = counts[i];
  }
}

RunPointer read_run(wire::Reader& reader, Values values, std::span<const Labels> labels) {
  const auto size = reader.get<size_t>();
  RunBuilder builder({static_cast<int>(labels.size()), values},
                     std::min(size, reader.rest().size() / 4));
  Run::Pieces buffer{};
  std::optional<Tuple> last;
  for (size_t left = size; left > 0;) {
    const std::span pieces(buffer.data(), std::min(left, kBlockCells));
    read_block(reader, labels, pieces);
    for (const Piece& piece : pieces) {
      if (last && !precedes(*last, piece.cell)) throw Error(Code::kCorrupt, "cells are unsorted");
      last = piece.cell;
      builder.add(piece);
    }
    left -= pieces.size();
  }
  return builder.finish();
}

}  // namespace

void Cells::write(wire::Writer& writer) const {
  const Cells narrow = narrowed();
  writer.put(kFormat);
  writer.put(values_);
  writer.put(labels_.size());
  for (const Labels& labels : narrow.labels_) write_keys(writer, labels.to_vector());
  writer.put(narrow.runs_.size());
  for (const RunPointer& run : narrow.runs_) write_run(writer, *run);
}

Cells Cells::read(wire::Reader& reader) {
  reader.format("a set of cells", 1, kFormat);
  const auto values = reader.get<Values>();
  if (values > Values::kBinary) throw Error(Code::kCorrupt, "cells have an unknown scaling");
  const auto modes = reader.get<size_t>();
  if (modes < kMinModes || modes > kMaxModes)
    throw Error(Code::kCorrupt, "cells have {} modes", modes);
  std::vector<Labels> labels(modes);
  for (Labels& mode : labels) mode = Labels(read_keys(reader));
  Runs runs;
  for (size_t left = reader.count(); left > 0; --left)
    runs.push_back(read_run(reader, values, labels));
  return {values, std::move(labels), std::move(runs)};
}

}  // namespace tidecp::tensor
