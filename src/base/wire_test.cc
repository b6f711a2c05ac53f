#include "base/wire.h"

#include <gtest/gtest.h>

#include <map>

#include "base/key.h"

namespace tidecp {
namespace {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Sample {
  int64_t negative;
  Code code;
  std::optional<Key> key;
  std::map<std::string, std::vector<float>> rows;
  std::variant<Nothing, Duration> choice;
  std::array<uint32_t, 2> pair;
  std::vector<bool> flags;
  bool operator==(const Sample&) const = default;
};

const Sample& sample() {
  static const Sample value{-5,  Code::kGone, Key{1, ~0ULL}, {{"a", {1.5F, -2}}, {"", {}}},
                            3ms, {7, 300},    {true, false}};
  return value;
}

TEST(Wire, RoundTrips) { EXPECT_EQ(wire::decode<Sample>(wire::encode(sample())), sample()); }

TEST(Wire, RefusesEveryTruncationAndTrailingBytes) {
  const Bytes bytes = wire::encode(sample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(wire::decode<Sample>(bytes.substr(0, size)), Error);
  }
  EXPECT_THROW(wire::decode<Sample>(bytes + "x"), Error);
}

TEST(Wire, ReadsARangeOfFormatsAndNamesAnyOther) {
  const auto read = [](uint32_t stored) -> std::string {
    try {
      return std::to_string(wire::Reader(wire::encode(stored)).format("it", 2, 3, Code::kInvalid));
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Code::kInvalid);
      return error.what();
    }
  };
  EXPECT_EQ(read(1), "it has format 1, and the oldest that this release reads is 2");
  EXPECT_EQ(read(2), "2");
  EXPECT_EQ(read(3), "3");
  EXPECT_EQ(read(4), "it has format 4, and the newest that this release reads is 3");
}

TEST(Wire, AMessageMayGainFields) {
  struct Old {
    std::vector<int> numbers;
  };
  struct New {
    std::vector<int> numbers;
    wire::Added<std::string> name;
  };
  const Bytes from_new = wire::encode(New{{1, 2}, {"a"}});
  EXPECT_EQ(wire::decode_message<Old>(from_new).numbers, std::vector({1, 2}));
  EXPECT_EQ(wire::decode_message<New>(from_new).name.value, "a");
  const New from_old = wire::decode_message<New>(wire::encode(Old{{3}}));
  EXPECT_EQ(from_old.numbers, std::vector({3}));
  EXPECT_EQ(from_old.name.value, "");
}

TEST(Wire, RefusesAHugeSizeBeforeAllocating) {
  EXPECT_THROW(wire::decode<std::vector<double>>(wire::encode(uint64_t{1} << 60)), Error);
}

}  // namespace
}  // namespace tidecp
