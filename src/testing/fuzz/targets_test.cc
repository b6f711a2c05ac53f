#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

// A target that refuses its own seeds would fuzz nothing but its first check.
TEST(Targets, AcceptTheirSeeds) {
  for (const Target& target : all_targets()) {
    const std::vector<Bytes> seeds = target.seeds();
    EXPECT_FALSE(seeds.empty()) << target.name;
    for (const Bytes& seed : seeds)
      EXPECT_TRUE(target.run(seed)) << target.name << ": " << seed.substr(0, 80);
  }
}

// Inputs that the fuzzer found. Each file is named after its target, and then after what it holds.
TEST(Targets, SurviveTheKeptCases) {
  const Targets targets = all_targets();
  for (const auto& file : std::filesystem::directory_iterator(TIDECP_CASES)) {
    const auto target = std::ranges::find(targets, file.path().stem().string(), &Target::name);
    ASSERT_NE(target, targets.end()) << file;
    std::ifstream in(file.path(), std::ios::binary);
    EXPECT_NO_THROW(target->run(Bytes(std::istreambuf_iterator(in), {}))) << file;
  }
}

}  // namespace
}  // namespace tidecp::fuzz
