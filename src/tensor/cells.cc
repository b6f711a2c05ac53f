#include "tensor/cells.h"

#include <numeric>

#include "tensor/block_kernels.h"
#include "tensor/digest.h"
#include "tensor/label_set.h"
#include "tensor/large_pieces.h"
#include "tensor/merge.h"
#include "tensor/renumbering.h"
#include "tensor/run_builder.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {
namespace {

Run::Kind kind_of(const Cells& cells) { return {cells.modes(), cells.values()}; }

Runs map_runs(const Cells& cells, absl::FunctionRef<RunPointer(const Run&)> make) {
  Runs made(cells.runs().size());
  parallel_if_large(cells.pieces(), made.size(),
                    [&](size_t i, int /*slot*/) { made[i] = make(*cells.runs()[i]); });
  return made;
}

Cells concat_unrelated(std::span<const Cells> parts, Run::Kind kind) {
  std::vector<Dictionary> dictionaries(kind.modes);
  Runs runs;
  for (const Cells& wide : parts) {
    if (wide.empty()) continue;
    check(wide.modes() == kind.modes && wide.values() == kind.values, "parts are of one kind");
    const Cells part = wide.narrowed();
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

Cells::Cells(Values values, std::vector<Labels> labels, Runs runs)
    : values_(values), labels_(std::move(labels)), runs_(std::move(runs)) {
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
  if (!std::ranges::equal(labels_, later.labels_, &Labels::agrees_with)) return false;
  narrow_ = false;
  for (int mode = 0; mode < modes(); ++mode) {
    if (later.labels(mode).size() > labels(mode).size()) labels_[mode] = later.labels_[mode];
  }
  for (size_t i = 0, added = later.runs_.size(); i < added; ++i) runs_.push_back(later.runs_[i]);
  return true;
}

std::vector<Index> Cells::named(int mode) const {
  std::vector<Labels> just_one(modes());
  just_one[mode] = labels_[mode];
  return std::move(Renumbering::of(runs_, just_one)[mode]).named();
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
  for (Renumbering& mode : Renumbering::of(runs_, labels_)) all.push_back(std::move(mode).named());
  return all;
}

size_t Cells::label_count() const {
  size_t count = 0;
  for (const Labels& labels : labels_) count += labels.size();
  return count;
}

size_t Cells::pieces() const { return count_pieces(runs_); }

int64_t Cells::nonzeros() const {
  int64_t sum = 0;
  for (const RunPointer& run : runs_) sum += run->nonzeros();
  return sum;
}

double Cells::energy() const {
  double sum = 0;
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
  return std::reduce(sums.begin(), sums.end());
}

uint64_t Cells::digest() const {
  std::vector<uint64_t> sums(runs_.size());
  parallel_if_large(pieces(), runs_.size(),
                    [&](size_t i, int /*slot*/) { sums[i] = digest_of(*runs_[i], labels_); });
  return std::reduce(sums.begin(), sums.end());
}

Cells Cells::narrowed() const {
  if (narrow_) return *this;
  const std::vector<Renumbering> renumberings = Renumbering::of(runs_, labels_);
  std::vector<Labels> kept(modes());
  parallel_if_large(pieces(), modes(), [&](size_t mode, int /*slot*/) {
    kept[mode] = Labels(renumberings[mode].keys(labels_[mode]));
  });
  Cells narrow(values_, std::move(kept), map_runs(*this, [&](const Run& run) {
                 return renumber(run, kind_of(*this), renumberings);
               }));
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
  const auto restrict = [&](const Run& run) {
    RunBuilder builder(kind_of(*this), 0);
    Block block{};
    Run::Pieces pieces;
    for (size_t b = 0; b < run.blocks(); ++b) {
      if (kept[0] != nullptr && !kept[0]->may_meet(run, b)) continue;
      run.read_ahead(b);
      block.size = run.block_size(b);
      Marks marks = Marks::first(block.size);
      for (int mode = 0; mode < modes() && !marks.empty(); ++mode) {
        run.decode(b, mode, block.index[mode]);
        if (kept[mode] != nullptr) marks &= renumber_column(block, mode, *kept[mode]);
      }
      run.decode_counts(b, marks, pieces);
      marks.for_each([&](size_t i) {
        Piece& piece = pieces[i];
        for (int mode = 0; mode < kMaxModes; ++mode) piece.cell[mode] = block.index[mode][i];
        builder.add(piece);
      });
    }
    return builder.finish();
  };
  return {values_, std::move(left), map_runs(*this, restrict)};
}

Cells Cells::naming_all() const {
  Cells same = *this;
  same.narrow_ = true;
  return same;
}

Cells Cells::merged() const {
  if (runs_.size() < 2) return *this;
  return {values_, labels_, {merge(runs_, kind_of(*this), pieces())}};
}

Cells Cells::scaled(double factor) const {
  return {values_, labels_, map_runs(*this, [&](const Run& run) {
            RunBuilder builder(kind_of(*this), run.size());
            run.for_each([&](const Piece& piece) {
              builder.add({piece.cell, factor * piece.before, factor * piece.after});
            });
            return builder.finish();
          })};
}

Cells Cells::filter(absl::FunctionRef<bool(const Block& block, size_t i)> keep) const {
  return {values_, labels_, map_runs(*this, [&](const Run& run) {
            RunBuilder builder(kind_of(*this), 0);
            Block block;
            Run::Pieces pieces;
            for (size_t b = 0; b < run.blocks(); ++b) {
              run.decode(b, block);
              run.decode(b, pieces);
              for (size_t i = 0; i < block.size; ++i) {
                if (keep(block, i)) builder.add(pieces[i]);
              }
            }
            return builder.finish();
          })};
}

Cells Cells::sample(double share, uint64_t seed, double large) const {
  if (share >= 1) return merged();
  const auto salt = static_cast<uint32_t>(mix(seed + 1));
  const auto below = static_cast<uint32_t>(share * 0x1p32);
  const double least = energy() != 0 ? large * std::abs(energy()) / pieces() : HUGE_VAL;
  const LargePieces by_size{least, least / share, seed};
  const auto draw = [&](const Run& run) {
    RunBuilder builder(kind_of(*this), 0);
    Block block{};
    for (size_t b = 0; b < run.blocks(); ++b) {
      run.read_ahead(b);
      run.decode_indexes(b, block);
      Marks drawn = draw_cells(block, modes(), salt, below);
      const Marks more = by_size.draw(run, b);
      std::ranges::transform(drawn.words, more.words, drawn.words.begin(), std::bit_or());
      drawn.for_each([&](size_t i) { builder.add(run.at(b * kBlockCells + i)); });
    }
    return builder.finish();
  };
  return Cells(values_, labels_, map_runs(*this, draw)).merged();
}

void Cells::visit(Visitor visitor) const {
  const std::vector<Stretch> stretches = stretches_of(runs_);
  const size_t slots = std::min<size_t>(thread_count(), stretches.size());
  parallel_if_large(pieces(), slots, [&](size_t slot, int /*thread*/) {
    Block block;
    for (size_t i = slot; i < stretches.size(); i += slots) {
      const auto [run, first, last] = stretches[i];
      for (size_t b = first; b < last; ++b) {
        run->decode(b, block);
        visitor(block, slot);
      }
    }
  });
}

Entries Cells::entries() const {
  Entries listed(modes());
  listed.reserve(pieces());
  std::array<Key, kMaxModes> keys;
  for (const RunPointer& run : runs_) {
    run->for_each([&](const Piece& piece) {
      for (int mode = 0; mode < modes(); ++mode) keys[mode] = labels(mode)[piece.cell[mode]];
      listed.append(slice(keys, 0, modes()), Piece::sum(piece.after, -piece.before));
    });
  }
  return listed;
}

}  // namespace tidecp::tensor
