#include "cp/update/batch.h"

#include <algorithm>
#include <map>

#include "tensor/columns/loops.h"
#include "tensor/files/extent.h"

namespace tidecp::cp {
namespace {

using tensor::Cells;
using tensor::Index;
using Bins = std::vector<std::pair<Key, double>>;

constexpr size_t kMostListedBins = 32;

template <class Visit>
void for_each_bin_of(const tensor::Run& run, Visit visit) {
  std::array<Index, tensor::kBlockCells> column;
  for (size_t block = 0; block < run.blocks(); ++block) {
    run.read_ahead(block);
    run.decode(block, run.kind().modes - 1, column);
    for_each_bin(tensor::slice(column, 0, run.block_size(block)), visit);
  }
}

// Parts that were cut down so give the same counts, in whatever order they are added.
Bins listed(const std::map<Key, double>& pieces) {
  return {std::prev(pieces.end(), std::min(pieces.size(), kMostListedBins)), pieces.end()};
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
    for_each_bin_of(*runs[r], [&](Index bin, size_t /*pieces*/) { met |= 1U << part_of(bin); });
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
  std::map<Key, double> pieces;
  const tensor::Labels& keys = changes.labels(changes.modes() - 1);
  for (const tensor::RunPointer& run : changes.runs())
    for_each_bin_of(*run, [&](Index bin, size_t count) { pieces[keys[bin]] += count; });
  return of(changes, pieces);
}

Batch Batch::of(const Cells& changes, const std::map<Key, double>& pieces_by_bin) {
  return {.pieces = static_cast<double>(changes.pieces()),
          .energy = changes.energy(),
          .nonzeros = static_cast<double>(changes.nonzeros()),
          .turnover = changes.turnover(),
          .is_raw = !changes.empty() && changes.values() == tensor::Values::kCount,
          .bins = listed(pieces_by_bin)};
}

Bytes Batch::add(const Bytes& earlier, const Bytes& later) {
  auto sum = wire::decode<Batch>(earlier);
  const auto more = wire::decode<Batch>(later);
  for (const auto field : {&Batch::pieces, &Batch::energy, &Batch::nonzeros, &Batch::turnover}) {
    sum.*field += more.*field;
  }
  sum.is_raw |= more.is_raw;
  std::ranges::transform(sum.unsettled, more.unsettled, sum.unsettled.begin(), std::plus());
  std::map<Key, double> pieces(sum.bins.begin(), sum.bins.end());
  for (const auto& [bin, count] : more.bins) pieces[bin] += count;
  sum.bins = listed(pieces);
  return wire::encode(sum);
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
