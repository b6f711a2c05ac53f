// The wire form of cells, and so of a tile in a checkpoint: a version, the scaling, the keys of
// each mode, and each run block by block, in columns. In format 1 those had no patches or steps.

#include "tensor/cells/cells.h"
#include "tensor/columns/loops.h"
#include "tensor/labels/renumbering.h"
#include "tensor/labels/shared_keys.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

constexpr uint8_t kFormat = 2;

using Room = std::array<uint8_t, kMostColumnBytes>;

void write_run(wire::Writer& writer, const Run& run, std::span<const Renumbering> renumberings) {
  writer.put(run.size());
  Room room;
  std::array<uint32_t, kBlockCells> whole;
  run.for_each_table([&](Table& table) {
    for (int mode = 0; mode < table.modes; ++mode) renumberings[mode].apply(table.index[mode]);
    for (size_t first = 0; first < table.size(); first += kBlockCells) {
      const size_t size = std::min(kBlockCells, table.size() - first);
      const auto write = [&](Coding coding) { write_column(writer, {coding, room.data(), size}); };
      for (int mode = 0; mode < table.modes; ++mode) {
        write(
            encode_numbers(slice(table.index[mode], first, size), tight_style(mode), room.data()));
      }
      for (const auto counts :
           {slice(table.before, first, size), slice(table.after, first, size)}) {
        write(to_whole(counts, whole.data())
                  ? encode_numbers(slice(whole, 0, size), Style::kPatched, room.data())
                  : encode_doubles(counts, room.data()));
      }
    }
  });
}

// Both fill a table with a block of this size.
void read_old_block(wire::Reader& reader, size_t size, Table& table) {
  table.resize(size);
  for (int mode = 0; mode < table.modes; ++mode) read_numbers(reader, table.index[mode]);
  read_counts(reader, table.before);
  read_counts(reader, table.after);
}

void read_block(wire::Reader& reader, size_t size, Room& room, Table& table) {
  table.resize(kBlockCells);
  for (int mode = 0; mode < table.modes; ++mode) {
    const Column column = read_column(reader, size, room.data());
    if (column.coding.style == Style::kDoubles) throw Error(Code::kCorrupt, "a cell has no key");
    column.numbers(table.index[mode].data());
  }
  for (Buffer<double>* counts : {&table.before, &table.after}) {
    const Column column = read_column(reader, size, room.data());
    column.counts(counts->data());
    if (column.coding.style == Style::kDoubles &&
        !std::ranges::all_of(slice(*counts, 0, size), [](double x) { return std::isfinite(x); })) {
      throw Error(Code::kCorrupt, "a count is not finite");
    }
  }
  table.resize(size);
}

void check_block(const Table& table, std::span<const Labels> labels, std::optional<Tuple>& last) {
  const size_t size = table.size();
  for (int mode = table.modes - 1; mode >= 0; --mode) {
    const Index* const indexes = table.index[mode].data();
    const auto known = static_cast<Index>(labels[mode].size());
    uint32_t unknown = 0;
    for (size_t i = 0; i < size; ++i) unknown |= indexes[i] >= known;
    if (unknown != 0) throw Error(Code::kCorrupt, "a cell has no key");
  }
  if (!table.ascends() || (last && !precedes(*last, table.cell(0))))
    throw Error(Code::kCorrupt, "cells are unsorted");
  last = table.cell(table.size() - 1);
}

RunPointer read_run(wire::Reader& reader, uint32_t format, Values values,
                    std::span<const Labels> labels) {
  const auto size = reader.get<size_t>();
  Table table(static_cast<int>(labels.size()));
  RunBuilder builder({table.modes, values}, std::min(size, reader.rest().size() / 3));
  Room room{};
  std::optional<Tuple> last;
  for (size_t left = size; left > 0; left -= table.size()) {
    const size_t rows = std::min(left, kBlockCells);
    format == 1 ? read_old_block(reader, rows, table) : read_block(reader, rows, room, table);
    check_block(table, labels, last);
    builder.add(table);
  }
  return builder.finish();
}

}  // namespace

void Cells::write(wire::Writer& writer, const SharedKeys* shared) const {
  if (!extents_.empty()) return loaded().write(writer, shared);
  const std::vector<Renumbering> renumberings = Renumbering::of(runs_, labels_);
  writer.put(kFormat);
  writer.put(values_);
  writer.put(labels_.size());
  for (int mode = 0; mode < modes(); ++mode) {
    SharedKeys::cover(shared, mode) ? shared->write_subset(writer, mode, renumberings[mode].named())
                                    : write_keys(writer, renumberings[mode].keys(labels_[mode]));
  }
  writer.put(runs_.size());
  for (const RunPointer& run : runs_) write_run(writer, *run, renumberings);
}

Cells Cells::read(wire::Reader& reader, const SharedKeys* shared) {
  const uint32_t format = reader.format("a set of cells", 1, kFormat);
  const auto values = reader.get<Values>();
  if (values > Values::kBinary) throw Error(Code::kCorrupt, "cells have an unknown scaling");
  const auto modes = reader.get<size_t>();
  if (modes < kMinModes || modes > kMaxModes)
    throw Error(Code::kCorrupt, "cells have {} modes", modes);
  std::vector<Labels> labels(modes);
  for (size_t mode = 0; mode < modes; ++mode) {
    labels[mode] = SharedKeys::cover(shared, mode)
                       ? shared->read_subset(reader, static_cast<int>(mode))
                       : Labels(read_keys(reader));
  }
  Runs runs;
  for (size_t left = reader.count(); left > 0; --left)
    runs.push_back(read_run(reader, format, values, labels));
  return {values, std::move(labels), std::move(runs)};
}

}  // namespace tidecp::tensor
