#include "consensus/applier.h"

#include <gtest/gtest.h>

#include "base/wire.h"

namespace tidecp::consensus {
namespace {

// What pack() makes of so many blocks of 128 KiB of one byte, without the memory that it would
// take.
Bytes packed_blocks(uint32_t blocks, uint32_t claimed_blocks) {
  constexpr uint32_t kBlockBytes = 128 << 10;
  constexpr uint32_t kRepeatedByte = 2;
  wire::Writer writer;
  writer.raw("\x01\x28\xb5\x2f\xfd\x80\x38", 7);  // Compressed; zstd; a size follows; the window.
  const uint32_t size = claimed_blocks * kBlockBytes;
  writer.raw(&size, sizeof size);
  for (uint32_t block = 1; block <= blocks; ++block) {
    const uint32_t bits = 'x' << 24 | kBlockBytes << 3 | kRepeatedByte | (block == blocks ? 1 : 0);
    writer.raw(&bits, sizeof bits);
  }
  return writer.take();
}

TEST(Applier, ASnapshotOfMoreThanAGibibyteIsReadBack) {
  const Bytes state = unpack(packed_blocks(8193, 8193));
  EXPECT_GT(state.size(), size_t{1} << 30);
  EXPECT_EQ(state.back(), 'x');
}

TEST(Applier, AFrameCannotClaimMoreThanItCouldHold) {
  EXPECT_THROW(unpack(packed_blocks(1, 30'000)), Error);
}

}  // namespace
}  // namespace tidecp::consensus
