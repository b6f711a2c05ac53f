#include "tensor/labels/shared_keys.h"

#include <gtest/gtest.h>

#include <random>

#include "tensor/store/cell_store.h"

namespace tidecp::tensor {
namespace {

class SharedKeysTest : public testing::Test {
 protected:
  SharedKeysTest() {
    for (Position tile = 0; tile < 16; ++tile)
      ranges_.push_back({tile << 60, ((tile + 1) << 60) - 1});
    store_.recut(ranges_);
    std::mt19937_64 random(1);
    Entries entries;
    for (int i = 0; i < 40'000; ++i) {
      entries.append({{0, random() % 200}, {0, mix(random() % 3000) >> 32}, {0, 0}}, 1);
    }
    store_.apply(entries);
    empty_.recut(ranges_);
  }

  std::vector<Range> ranges_;
  CellStore store_{3, Values::kCount};
  CellStore empty_{3, Values::kCount};
};

TEST_F(SharedKeysTest, TilesComeBackAndAreMuchSmaller) {
  const SharedKeys keys(store_.cells().runs(), store_.labels());
  const Bytes list = wire::encode(keys);
  const auto read = wire::decode<SharedKeys>(list);
  size_t shared_bytes = list.size();
  size_t own_bytes = 0;
  for (size_t tile = 0; tile < ranges_.size(); ++tile) {
    const Bytes bytes = store_.encode(tile, {}, {}, &keys);
    shared_bytes += bytes.size();
    own_bytes += store_.encode(tile).size();
    empty_.adopt(std::array{CellStore::Part{ranges_[tile], bytes, {}, &read}});
  }
  EXPECT_EQ(empty_.digest(), store_.digest());
  EXPECT_EQ(empty_.nonzeros(), store_.nonzeros());
  EXPECT_LT(shared_bytes, 0.7 * own_bytes);
}

TEST_F(SharedKeysTest, ATileIsRefusedWithAShorterList) {
  const SharedKeys keys(store_.cells().runs(), store_.labels());
  const SharedKeys fewer(store_.tiles()[0].unsealed_runs(), store_.labels());
  const Bytes bytes = store_.encode(0, {}, {}, &keys);
  EXPECT_THROW(empty_.adopt(std::array{CellStore::Part{ranges_[0], bytes, {}, &fewer}}), Error);
  EXPECT_EQ(empty_.nonzeros(), 0);
}

}  // namespace
}  // namespace tidecp::tensor
