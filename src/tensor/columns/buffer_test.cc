#include "tensor/columns/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

namespace tidecp::tensor {
namespace {

TEST(Pages, KeepTheirBytesWhileNeighboursComeAndGo) {
  std::list<Pages> all;
  const auto mark = [](const Pages& pages) { return static_cast<std::byte>(pages.size() % 251); };
  for (const size_t near : {64, 512 << 10, 2 << 20, 3 << 20, 4 << 20}) {
    for (const size_t bytes : {near - 1, near, near + 1}) {
      const Pages passing(bytes);
      const Pages& pages = all.emplace_back(bytes);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(pages.data()) % 64, 0);
      std::fill_n(pages.data(), bytes, mark(pages));
    }
  }
  for (const Pages& pages : all) {
    EXPECT_EQ(std::count(pages.data(), pages.data() + pages.size(), mark(pages)), pages.size());
  }
}

}  // namespace
}  // namespace tidecp::tensor
