#include "cp/update/batch.h"

#include <algorithm>
#include <map>

#include "tensor/extent.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Cells;
using tensor::Index;
using Bins = std::vector<std::pair<Key, double>>;

constexpr size_t kMostListedBins = 16;

// Calls visit(bin, pieces) for each series of a run's pieces that share a time bin.
template <class Visit>
void for_each_bin(const tensor::Run& run, Visit visit) {
  std::array<Index, tensor::kBlockCells> column;
  for (size_t block = 0; block < run.blocks(); ++block) {
    run.decode(block, run.kind().modes - 1, column);
    const std::span<const Index> bins = tensor::slice(column, 0, run.block_size(block));
    Index differences = 0;
    for (const Index bin : bins) differences |= bin ^ bins[0];
    if (differences == 0) {
      visit(bins[0], bins.size());
      continue;
    }
    tensor::for_each_streak(bins,
                            [&](size_t first, size_t end) { visit(bins[first], end - first); });
  }
}

Bins listed(const std::map<Key, double>& pieces) {
  Bins bins(pieces.begin(), pieces.end());
  if (bins.size() <= kMostListedBins) return bins;
  std::stable_sort(bins.begin(), bins.end() - 1,
                   [](const auto& a, const auto& b) { return a.second > b.second; });
  bins.erase(bins.begin() + kMostListedBins - 1, bins.end() - 1);
  std::ranges::sort(bins);
  return bins;
}

Batch operator+(Batch sum, const Batch& more) {
  for (const auto field :
       {&Batch::pieces, &Batch::energy, &Batch::nonzeros, &Batch::turnover, &Batch::urgent}) {
    sum.*field += more.*field;
  }
  sum.is_raw |= more.is_raw;
  std::ranges::transform(sum.unsettled, more.unsettled, sum.unsettled.begin(), std::plus());
  std::map<Key, double> pieces(sum.bins.begin(), sum.bins.end());
  for (const auto& [bin, count] : more.bins) pieces[bin] += count;
  sum.bins = listed(pieces);
  return sum;
}

// The same as split_by_bin(), for only the first `parts` parts.
std::vector<Cells> split(const Cells& cells, std::span<const Key> bins, size_t parts) {
  const int time = cells.modes() - 1;
  const auto part_of = [&](Index bin) -> size_t {
    return std::ranges::find(bins, cells.labels(time)[bin]) - bins.begin();
  };
  const tensor::Runs& runs = cells.runs();
  std::vector<tensor::Runs> dealt(parts, tensor::Runs(runs.size()));
  tensor::parallel_if_large(cells.pieces(), runs.size(), [&](size_t r, int /*slot*/) {
    uint32_t met = 0;
    for_each_bin(*runs[r], [&](Index bin, size_t /*pieces*/) { met |= 1U << part_of(bin); });
    for (size_t part = 0; part < parts; ++part) {
      if (met == 1U << part) {
        dealt[part][r] = runs[r];
      } else if ((met >> part & 1) != 0) {
        const Cells some =
            Cells(cells.values(), cells.labels(), {runs[r]}).filter([&](auto& block, size_t i) {
              return part_of(block.index[time][i]) == part;
            });
        if (!some.empty()) dealt[part][r] = some.runs()[0];
      }
    }
  });
  std::vector<Cells> made;
  made.reserve(parts);
  for (tensor::Runs& some : dealt)
    made.emplace_back(cells.values(), cells.labels(), std::move(some));
  return made;
}

}  // namespace

Batch Batch::of(const Cells& changes) {
  if (changes.empty()) return {};
  std::map<Key, double> pieces;
  const tensor::Labels& keys = changes.labels(changes.modes() - 1);
  for (const tensor::RunPointer& run : changes.runs()) {
    for_each_bin(*run, [&](Index bin, size_t count) { pieces[keys[bin]] += count; });
  }
  return {.pieces = static_cast<double>(changes.pieces()),
          .energy = changes.energy(),
          .nonzeros = static_cast<double>(changes.nonzeros()),
          .turnover = changes.turnover(),
          .is_raw = changes.values() == tensor::Values::kCount,
          .bins = listed(pieces)};
}

Batch Batch::summed(Team& team) const {
  const auto add = [](const Bytes& earlier, const Bytes& later) {
    return wire::encode(wire::decode<Batch>(earlier) + wire::decode<Batch>(later));
  };
  return wire::decode<Batch>(team.broadcast(team.reduce(wire::encode(*this), add)));
}

double Batch::pieces_in(Key bin) const {
  const auto found = std::ranges::find(bins, bin, &Bins::value_type::first);
  return found != bins.end() ? found->second : 0;
}

std::vector<Cells> split_by_bin(const Cells& cells, std::span<const Key> bins) {
  return bins.empty() ? std::vector{cells} : split(cells, bins, bins.size() + 1);
}

Cells cells_in_bins(const Cells& all, std::span<const Key> bins) {
  tensor::Extents extents = all.extents();
  std::erase_if(extents, [&](const tensor::ExtentPointer& extent) {
    return std::ranges::none_of(bins, [&](Key bin) { return extent->times().contains(bin); });
  });
  const Cells near(all.values(), all.labels(), all.unsealed_runs(), std::move(extents));
  return Cells::concat(split(near.loaded(), bins, bins.size()));
}

}  // namespace tidecp::cp
