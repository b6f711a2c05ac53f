#include "cp/layout.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "base/parallel.h"
#include "cp/algebra.h"
#include "cp/row_ops.h"
#include "model/packing.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::Matrix;

bool all_zero(std::span<const float> row) {
  uint32_t bits = 0;
  for (const float value : row) bits |= std::bit_cast<uint32_t>(value);
  return bits << 1 == 0;
}

// Each listed row that is not all zeros, after its distance from the one before. Zero ends them.
void write_nonzero(wire::Writer& writer, const Matrix& matrix, std::span<const Index> list) {
  size_t distance = 0;
  for (const Index i : list) {
    ++distance;
    if (all_zero(matrix.row(i))) continue;
    writer.varint(std::exchange(distance, 0));
    model::write_row(writer, matrix.row(i).data(), matrix.cols());
  }
  writer.varint(0);
}

void add_nonzero(wire::Reader& reader, Matrix& matrix, std::span<const Index> list) {
  if (reader.rest().empty()) return;
  std::array<float, Matrix::kMaxColumns> row;
  size_t passed = 0;
  while (const uint64_t distance = reader.varint()) {
    if (distance > list.size() - passed) throw Error(Code::kCorrupt, "a row was not asked for");
    passed += distance;
    model::read_row(reader, row.data(), matrix.cols());
    const std::span<float> sum = matrix.row(list[passed - 1]);
    for (size_t r = 0; r < sum.size(); ++r) sum[r] += row[r];
  }
}

// Exchanges what write(writer, seat) gives. A message of nothing but empty lists is not sent.
template <class Write>
std::vector<Bytes> exchange(Team& team, Write write) {
  std::vector<Bytes> outgoing(team.size());
  parallel_for(team.size(), [&](size_t seat, int /*slot*/) {
    wire::Writer writer;
    write(writer, seat);
    outgoing[seat] = writer.take();
    if (outgoing[seat].find_first_not_of('\0') == Bytes::npos) outgoing[seat].clear();
  });
  return team.exchange(std::move(outgoing));
}

}  // namespace

Layout::Layout(Context context, tensor::Cells cells)
    : team_(context.team), cells_(std::move(cells)) {
  if (cells_.empty()) cells_ = tensor::Cells(context.settings.modes, cells_.values());
  check(modes() == context.settings.modes, "the cells have the model's modes");
  for (int mode = 0; mode < modes(); ++mode) named_.push_back(cells_.named(mode));
  if (!alone()) link(context.placement);
}

void Layout::link(const partition::Placement& placement) {
  links_.assign(modes(), std::vector<Link>(team_.size()));
  parallel_for(modes(), [&](size_t mode, int /*slot*/) {
    const std::span<const Key> labels = cells_.labels(mode);
    for (const Index i : named_[mode]) {
      const NodeId owner = placement.owner_at(row_position(mode, labels[i]));
      links_[mode][team_.seat_of(owner)].named.push_back(i);
    }
  });

  const std::vector<Bytes> requests = exchange(team_, [&](wire::Writer& writer, size_t seat) {
    for (int mode = 0; mode < modes(); ++mode) {
      const std::span<const Key> labels = cells_.labels(mode);
      writer.varint(links_[mode][seat].named.size());
      for (const Index i : links_[mode][seat].named) writer.put(labels[i]);
    }
  });

  owned_.resize(modes());
  std::vector<wire::Reader> readers(requests.begin(), requests.end());
  for (int mode = 0; mode < modes(); ++mode) {
    absl::flat_hash_map<Key, Index> numbers(named_[mode].size());
    for (size_t seat = 0; seat < team_.size(); ++seat) {
      if (requests[seat].empty()) continue;
      for (size_t left = readers[seat].count(); left > 0; --left) {
        const auto [at, is_new] = numbers.try_emplace(readers[seat].get<Key>(), numbers.size());
        if (is_new) owned_[mode].push_back(at->first);
        links_[mode][seat].owned.push_back(at->second);
      }
    }
  }
}

Matrix Layout::read(const model::Rows& stored, int mode) const {
  Matrix own;
  stored.gather(mode, keys(mode), own);
  return own;
}

Matrix Layout::read(const Model& model, int mode) const {
  Matrix own = read(model.rows, mode);
  scale_columns(own, as_vector(model.summary.scales[mode]));
  return own;
}

Spread Layout::read(const Model& model) const {
  Spread rows;
  for (int mode = 0; mode < modes(); ++mode) rows.own.push_back(read(model, mode));
  return rows;
}

model::Rows Layout::written(const model::Rows& stored, int mode, const Matrix& own) const {
  const Indexes& named = named_[mode];
  if (!alone() || named.size() == own.rows()) return stored.with(mode, keys(mode), own);

  // A store's labels include some that no cell names. They get no row.
  const std::span<const Key> labels = keys(mode);
  std::vector<Key> kept(named.size());
  Matrix rows(named.size(), own.cols());
  for_each_row(named.size(), [&](size_t i) {
    kept[i] = labels[named[i]];
    std::ranges::copy(own.row(named[i]), rows.row(i).begin());
  });
  return stored.with(mode, kept, rows);
}

void Layout::share(Spread& rows, int mode) const { share(rows, mode, mode + 1); }

void Layout::share(Spread& rows) const { share(rows, 0, modes()); }

void Layout::share(Spread& rows, int first_mode, int end_mode) const {
  if (alone()) return;
  const std::vector<Bytes> incoming = exchange(team_, [&](wire::Writer& writer, size_t seat) {
    for (int mode = first_mode; mode < end_mode; ++mode) {
      write_nonzero(writer, rows.own[mode], links_[mode][seat].owned);
    }
  });
  rows.copies.resize(modes());
  for (int mode = first_mode; mode < end_mode; ++mode) {
    rows.copies[mode].reset(cells_.labels(mode).size(), rows.own[mode].cols());
  }
  parallel_for(team_.size(), [&](size_t seat, int /*slot*/) {
    wire::Reader reader(incoming[seat]);
    for (int mode = first_mode; mode < end_mode; ++mode) {
      add_nonzero(reader, rows.copies[mode], links_[mode][seat].named);
    }
  });
}

void Layout::mttkrp(Spread& rows, int mode, Matrix& out, tensor::Sweep* sweep) const {
  Matrix& partial = alone() ? out : rows.copies[mode];
  if (sweep != nullptr) {
    sweep->mttkrp(cells_, for_cells(rows), mode, partial);
  } else {
    tensor::mttkrp(cells_, for_cells(rows), mode, partial);
  }
  if (alone()) return;
  const std::vector<Bytes> incoming = exchange(team_, [&](wire::Writer& writer, size_t seat) {
    write_nonzero(writer, partial, links_[mode][seat].named);
  });
  out.reset(owned_[mode].size(), partial.cols());
  for (size_t seat = 0; seat < team_.size(); ++seat) {
    wire::Reader reader(incoming[seat]);
    add_nonzero(reader, out, links_[mode][seat].owned);
  }
}

}  // namespace tidecp::cp
