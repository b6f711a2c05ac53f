// Files that a release wrote must stay readable. They also pin the layouts that the format borrows:
// tensor::Coding, columns, lists of keys, positions and digests.

#include <gtest/gtest.h>

#include <fstream>

#include "sealed/search.h"
#include "sealed/test_files.h"
#include "sealed/verify.h"
#include "tensor/test_data.h"

namespace tidecp::sealed {
namespace {

// What the samples hold. Never change it.
tensor::Entries sample_entries(int modes) {
  tensor::Entries entries(modes);
  for (uint64_t i = 0; i < 3000; ++i) {
    std::vector<Key> cell(modes, Key{0, mix(i) % 5 == 0 ? i % 90 : 443});
    cell[0] = {i % 97 == 0 ? mix(i % 5) : 0, i % 2 * (i % 41)};
    cell[1] = {i % 53 == 0 ? mix(i) : 0, i % 3 == 0 ? 7 * i : i % 17};
    cell.back() = {0, 3600 * (i % 7)};
    entries.append(cell, i % 1000 == 0 ? -0.25 : 1 + i % 3 + (i % 40 == 0) * 90'000);
  }
  return entries;
}

TEST(Released, FilesOfVersion1HaveTheirCells) {
  for (const int modes : {3, 4, 5}) {
    const std::string path = fmt::format("{}/sealed-1-{}-modes", RELEASED, modes);
    std::ifstream in(path);
    const auto file = std::make_shared<MemoryFile>(Bytes(std::istreambuf_iterator(in), {}));
    const auto reader = std::make_shared<const Reader>(file, identify(*file));
    verify(*reader);
    const tensor::Counts expected = counts_of(sample_entries(modes));
    tensor::Counts found;
    search(*reader, {}, [&](const tensor::Entries& cells) {
      add_counts(found, cells);
      return true;
    });
    EXPECT_EQ(found, expected);
    tensor::CellStore store(modes, reader->summary().values, reader->summary().atom);
    store.attach(reader, reader->summary().tiles, {}, 0);
    EXPECT_EQ(counts_of(store.cells().entries()), expected);
    EXPECT_EQ(store.digest(), tensor::entries_of(expected, modes).digest());
  }
}

}  // namespace
}  // namespace tidecp::sealed
