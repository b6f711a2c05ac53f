#include "tensor/cells/cells.h"

#include <numeric>

#include "tensor/cells/stretch.h"
#include "tensor/files/file_sieve.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/labels/label_set.h"
#include "tensor/labels/renumbering.h"
#include "tensor/runs/digest.h"
#include "tensor/runs/large_pieces.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

Run::Kind kind_of(const Cells& cells) { return {cells.modes(), cells.values()}; }

Runs map_runs(const Cells& cells, absl::FunctionRef<RunPointer(const Run&)> make) {
  const Runs& runs = cells.unsealed_runs();
  Runs made(runs.size());
  parallel_if_large(count_pieces(runs), made.size(),
                    [&](size_t i, int /*slot*/) { made[i] = make(*runs[i]); });
  return made;
}

// Calls pick(run, out) for all pieces, and returns what that gave to out.add(), which must keep the
// order of a sorted run.
template <class Pick>
Runs pick_pieces(const Cells& cells, Pick pick) {
  std::vector<Runs> by_extent(cells.extents().size());
  parallel_for(by_extent.size(), [&](size_t i, int /*slot*/) {
    const Extent& extent = *cells.extents()[i];
    RunSorter sorter(kind_of(cells));
    extent.read(extent.pages(), [&](const Run& page) { pick(page, sorter); });
    by_extent[i] = sorter.finish();
  });
  by_extent.push_back(map_runs(cells, [&](const Run& run) {
    RunBuilder builder(kind_of(cells), 0);
    pick(run, builder);
    return builder.finish();
  }));
  Runs picked;
  for (Runs& some : by_extent) std::ranges::move(some, std::back_inserter(picked));
  return picked;
}

// Gives out.add() the marked pieces of a run's block, with the indexes that `block` has.
void add_marked(const Run& run, size_t number, const Block& block, const Marks& marks, auto& out) {
  Run::Pieces pieces;
  run.decode_counts(number, marks, pieces);
  marks.for_each(
      [&](size_t i) { out.add({cell_at(block, i), pieces[i].before, pieces[i].after}); });
}

// Cells::among() for the extents.
Runs sealed_among(const Cells& cells, const Subsets& kept) {
  constexpr size_t kStretchesAtOnce = 32;
  if (cells.extents().empty()) return {};
  Wanted wanted;
  for (int mode = 0; mode < cells.modes(); ++mode) {
    if (kept[mode] != nullptr) wanted[mode] = kept[mode]->labels();
  }
  Runs runs;
  FileSieve::for_each(cells, wanted, [&](const FileSieve& sieve) {
    const FileSieve::Rows rows = sieve.rows(kept);
    std::vector<Runs> parts(divide_up(sieve.stretches().size(), kStretchesAtOnce));
    parallel_for(parts.size(), [&](size_t i, int /*slot*/) {
      RunSorter sorter(kind_of(cells));
      Block block{};
      for (const Stretch& stretch :
           slice(sieve.stretches(), i * kStretchesAtOnce, kStretchesAtOnce)) {
        stretch.for_each_block([&](const Run& run, size_t number) {
          add_marked(run, number, block, sieve.sift(run, number, rows, block), sorter);
        });
      }
      parts[i] = sorter.finish();
    });
    for (Runs& part : parts) std::ranges::move(part, std::back_inserter(runs));
  });
  return runs;
}

Cells concat_unrelated(std::span<const Cells> parts, Run::Kind kind) {
  std::vector<Dictionary> dictionaries(kind.modes);
  Runs runs;
  for (const Cells& wide : parts) {
    if (wide.empty()) continue;
    check(wide.modes() == kind.modes && wide.values() == kind.values, "parts are of one kind");
    const Cells part = wide.loaded().narrowed();
    std::vector<std::vector<Index>> indexes(kind.modes);
    for (int mode = 0; mode < kind.modes; ++mode) {
      indexes[mode] = dictionaries[mode].add(part.labels(mode).to_vector());
    }
    const Runs translated = map_runs(part, [&](const Run& run) {
      std::vector<Piece> pieces = translate(run, indexes);
      return build_run(kind, sort_and_join(pieces));
    });
    runs.insert(runs.end(), translated.begin(), translated.end());
  }
  std::vector<Labels> labels(kind.modes);
  std::ranges::transform(dictionaries, labels.begin(), &Dictionary::labels);
  return {kind.values, std::move(labels), std::move(runs)};
}

}  // namespace

Cells::Cells(Values values, std::vector<Labels> labels, Runs runs, Extents extents)
    : values_(values),
      labels_(std::move(labels)),
      runs_(std::move(runs)),
      extents_(std::move(extents)) {
  std::erase(extents_, nullptr);
  std::erase(runs_, nullptr);
}

Cells Cells::of(const Entries& entries, Values values) {
  std::vector<Piece> pieces(entries.size());
  std::vector<Labels> labels;
  for (int mode = 0; mode < entries.modes(); ++mode) {
    Dictionary dictionary;
    const std::vector<Index> indexes = dictionary.add(entries.keys[mode]);
    for (size_t i = 0; i < pieces.size(); ++i) pieces[i].cell[mode] = indexes[i];
    labels.push_back(dictionary.labels());
  }
  for (size_t i = 0; i < pieces.size(); ++i) pieces[i].after = entries.counts[i];
  return {values, std::move(labels), {build_run({entries.modes(), values}, sort_and_join(pieces))}};
}

Cells Cells::concat(std::span<const Cells> parts) {
  check(!parts.empty(), "there is something to concatenate");
  Cells sum;
  for (const Cells& part : parts) {
    if (!sum.share_runs(part)) return concat_unrelated(parts, kind_of(sum));
  }
  return sum;
}

void Cells::append(const Cells& later) {
  if (!share_runs(later)) *this = concat_unrelated(std::array{*this, later}, kind_of(*this));
}

bool Cells::share_runs(const Cells& later) {
  if (empty()) {
    *this = later;
    return true;
  }
  if (later.empty()) return true;
  if (!later.extents_.empty()) return false;
  if (!std::ranges::equal(labels_, later.labels_, &Labels::agrees_with)) return false;
  narrow_ = false;
  for (int mode = 0; mode < modes(); ++mode) {
    if (later.labels(mode).size() > labels(mode).size()) labels_[mode] = later.labels_[mode];
  }
  for (size_t i = 0, added = later.runs_.size(); i < added; ++i) runs_.push_back(later.runs_[i]);
  return true;
}

Cells Cells::loaded() const {
  if (extents_.empty()) return *this;
  Runs runs;
  for (const ExtentPointer& extent : extents_)
    std::ranges::move(extent->load(), std::back_inserter(runs));
  runs.insert(runs.end(), runs_.begin(), runs_.end());
  return {values_, labels_, std::move(runs)};
}

void Cells::read_part(size_t part, absl::FunctionRef<void(const Run&)> visitor) const {
  if (part >= extents_.size()) return visitor(*runs_[part - extents_.size()]);
  extents_[part]->read(extents_[part]->pages(), visitor);
}

std::vector<Index> Cells::named(int mode) const {
  std::vector<Labels> just_one(modes());
  just_one[mode] = labels_[mode];
  return std::move(Renumbering::of(runs_, just_one, extents_)[mode]).named();
}

std::vector<std::vector<Index>> Cells::named() const {
  std::vector<std::vector<Index>> all;
  if (narrow_) {
    for (const Labels& labels : labels_) {
      std::vector<Index>& indexes = all.emplace_back(labels.size());
      std::iota(indexes.begin(), indexes.end(), 0);
    }
    return all;
  }
  for (Renumbering& mode : Renumbering::of(runs_, labels_, extents_))
    all.push_back(std::move(mode).named());
  return all;
}

size_t Cells::label_count() const {
  size_t count = 0;
  for (const Labels& labels : labels_) count += labels.size();
  return count;
}

size_t Cells::pieces() const { return count_cells(extents_) + count_pieces(runs_); }

int64_t Cells::nonzeros() const {
  auto sum = static_cast<int64_t>(count_cells(extents_));
  for (const RunPointer& run : runs_) sum += run->nonzeros();
  return sum;
}

double Cells::energy() const {
  double sum = 0;
  for (const ExtentPointer& extent : extents_) sum += extent->energy();
  for (const RunPointer& run : runs_) sum += run->energy();
  return sum;
}

double Cells::turnover() const {
  if (values_ != Values::kCount) return std::abs(energy());  // Such values never fall.
  std::vector<double> sums(runs_.size());
  parallel_if_large(pieces(), runs_.size(), [&](size_t r, int /*slot*/) {
    double sum = 0;
    runs_[r]->for_each([&](const Piece& piece) {
      const double before = value_of(values_, piece.before);
      const double after = value_of(values_, piece.after);
      sum += std::abs(after - before) * (std::abs(after) + std::abs(before));
    });
    sums[r] = sum;
  });
  for (const ExtentPointer& extent : extents_) sums.push_back(extent->energy());
  return std::reduce(sums.begin(), sums.end());
}

uint64_t Cells::digest() const {
  std::vector<uint64_t> sums(runs_.size());
  parallel_if_large(pieces(), runs_.size(),
                    [&](size_t i, int /*slot*/) { sums[i] = digest_of(*runs_[i], labels_); });
  for (const ExtentPointer& extent : extents_) sums.push_back(extent->digest());
  return std::reduce(sums.begin(), sums.end());
}

Cells Cells::narrowed() const {
  if (narrow_) return *this;
  const std::vector<Renumbering> renumberings = Renumbering::of(runs_, labels_, extents_);
  std::vector<Labels> kept(modes());
  parallel_if_large(pieces(), modes(), [&](size_t mode, int /*slot*/) {
    kept[mode] = Labels(renumberings[mode].keys(labels_[mode]));
  });
  Cells narrow(
      values_, kept,
      map_runs(*this, [&](const Run& run) { return renumber(run, kind_of(*this), renumberings); }),
      renumber(extents_, kept, renumberings));
  narrow.narrow_ = true;
  return narrow;
}

std::pair<Cells, Cells> Cells::split_at(size_t runs) const {
  std::pair<Cells, Cells> parts{*this, {values_, labels_, {runs_.begin() + runs, runs_.end()}}};
  parts.first.runs_.resize(runs);
  parts.first.narrow_ &= parts.second.empty();
  return parts;
}

Cells Cells::among(const Subsets& kept) const {
  std::vector<Labels> left = labels_;
  for (int mode = 0; mode < modes(); ++mode) {
    if (kept[mode] == nullptr) continue;
    const std::vector<Index> indexes = kept[mode]->labels().indexes();
    std::vector<Key> keys(indexes.size());
    labels(mode).gather(indexes, keys.data());
    left[mode] = Labels(keys);
  }
  const auto restrict = [&](const Run& run, auto& builder) {
    Block block{};
    for (size_t b = 0; b < run.blocks(); ++b) {
      if (kept[0] != nullptr && !kept[0]->may_meet(run, b)) continue;
      run.read_ahead(b);
      block.size = run.block_size(b);
      Marks marks = Marks::first(block.size);
      for (int mode = 0; mode < modes() && !marks.empty(); ++mode) {
        run.decode(b, mode, block.index[mode]);
        if (kept[mode] != nullptr) marks &= renumber_column(block, mode, *kept[mode]);
      }
      add_marked(run, b, block, marks, builder);
    }
  };
  Runs runs = sealed_among(*this, kept);
  std::ranges::move(pick_pieces(unsealed(), restrict), std::back_inserter(runs));
  return {values_, std::move(left), std::move(runs)};
}

Cells Cells::naming_all() const {
  Cells same = *this;
  same.narrow_ = true;
  return same;
}

Cells Cells::merged() const {
  if (!extents_.empty()) return loaded().merged();
  if (runs_.size() < 2) return *this;
  return {values_, labels_, {merge(runs_, kind_of(*this), pieces())}};
}

Cells Cells::scaled(double factor) const {
  return {values_, labels_, pick_pieces(*this, [&](const Run& run, auto& builder) {
            run.for_each([&](const Piece& piece) {
              builder.add({piece.cell, factor * piece.before, factor * piece.after});
            });
          })};
}

Cells Cells::filter(absl::FunctionRef<bool(const Block& block, size_t i)> keep) const {
  return {values_, labels_, pick_pieces(*this, [&](const Run& run, auto& builder) {
            Block block;
            Run::Pieces pieces;
            for (size_t b = 0; b < run.blocks(); ++b) {
              run.decode(b, block);
              run.decode(b, pieces);
              for (size_t i = 0; i < block.size; ++i) {
                if (keep(block, i)) builder.add(pieces[i]);
              }
            }
          })};
}

Cells Cells::sample(double share, uint64_t seed, double large) const {
  if (share >= 1) return merged();
  const auto salt = static_cast<uint32_t>(mix(seed + 1));
  const auto below = static_cast<uint32_t>(share * 0x1p32);
  const double least = energy() != 0 ? large * std::abs(energy()) / pieces() : HUGE_VAL;
  const LargePieces by_size(values_, least, least / share, seed);
  const auto draw = [&](const Run& run, auto& builder) {
    Block block{};
    for (size_t b = 0; b < run.blocks(); ++b) {
      run.read_ahead(b);
      run.decode_indexes(b, block);
      Marks drawn = draw_cells(block, modes(), salt, below);
      const Marks more = by_size.draw(run, b);
      std::ranges::transform(drawn.words, more.words, drawn.words.begin(), std::bit_or());
      drawn.for_each([&](size_t i) { builder.add(run.at(b * kBlockCells + i)); });
    }
  };
  return Cells(values_, labels_, pick_pieces(*this, draw)).merged();
}

void Cells::visit(Visitor visitor) const {
  const std::vector<Stretch> stretches = stretches_of(*this);
  const size_t slots = std::min<size_t>(thread_count(), stretches.size());
  parallel_if_large(pieces(), slots, [&](size_t slot, int /*thread*/) {
    Block block;
    for (size_t i = slot; i < stretches.size(); i += slots) {
      stretches[i].for_each_block([&](const Run& run, size_t b) {
        run.decode(b, block);
        visitor(block, slot);
      });
    }
  });
}

Entries Cells::entries() const {
  Entries listed(modes());
  listed.reserve(pieces());
  std::array<Key, kMaxModes> keys;
  const auto list = [&](const Piece& piece) {
    for (int mode = 0; mode < modes(); ++mode) keys[mode] = labels(mode)[piece.cell[mode]];
    listed.append(slice(keys, 0, modes()), Piece::sum(piece.after, -piece.before));
  };
  for (size_t part = 0; part < parts(); ++part) {
    read_part(part, [&](const Run& run) { run.for_each(list); });
  }
  return listed;
}

}  // namespace tidecp::tensor
