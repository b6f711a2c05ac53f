#include "engine/save/manifest.h"

#include <gtest/gtest.h>

#include <random>

namespace tidecp::engine {
namespace {

constexpr Range kLow{0, ~Position{0} / 2};
constexpr Range kHigh{kLow.last + 1, ~Position{0}};

tensor::CellStore fill(tensor::Values values, const std::vector<double>& counts) {
  std::mt19937_64 random(1);
  tensor::CellStore store(4, values);
  store.recut(std::array{kLow, kHigh});
  for (tensor::Stamp stamp = 1; stamp <= 60; ++stamp) {
    tensor::Entries batch;
    for (int i = 0; i < 300; ++i) {
      batch.append({{0, random() % 30}, {0, random() % 5}, {0, random() % 4}, {0, random() % 6}},
                   counts[random() % counts.size()]);
    }
    store.compact(store.apply(batch, stamp).pieces());
  }
  return store;
}

TEST(Manifest, SaysExactlyWhatARecoveryReadsWhateverTheCounts) {
  const tensor::Times times{{0, 2}, {0, 3}};
  for (const auto values :
       {tensor::Values::kCount, tensor::Values::kLog1p, tensor::Values::kBinary}) {
    for (std::vector<double> counts :
         {std::vector{1.0, 2.0}, {0.1, 0.7, 1e-30}, {0.1, 0.2, -0.3}, {1, -1}, {3, 4e15, 1e19}}) {
      if (values != tensor::Values::kCount) std::erase_if(counts, [](double x) { return x < 0; });
      const tensor::CellStore store = fill(values, counts);
      const Manifest manifest{.tiles = Manifest::list(store, {{0, 2}, {0, 4}})};
      tensor::CellStore read = store.blank();
      read.adopt(std::array{tensor::CellStore::Part{kHigh, store.encode(1), times}});
      const CellTotals totals = manifest.totals_of(kHigh, times).value();
      EXPECT_EQ(totals.nonzeros, read.nonzeros());
      EXPECT_EQ(totals.digest, read.digest());
      EXPECT_EQ(manifest.totals_of({}, {}).value().digest, store.digest());
    }
  }
}

TEST(Manifest, SaysNothingOfPartOfATileOrOfAPeriod) {
  const tensor::CellStore store = fill(tensor::Values::kCount, {1});
  Manifest manifest{.tiles = Manifest::list(store, {{0, 2}, {0, 4}})};
  EXPECT_FALSE(manifest.totals_of({0, kLow.last / 2}, {}));
  EXPECT_FALSE(manifest.totals_of(kLow, {{0, 3}}));
  manifest.tiles.pop_back();
  EXPECT_FALSE(manifest.totals_of({}, {}));
}

}  // namespace
}  // namespace tidecp::engine
