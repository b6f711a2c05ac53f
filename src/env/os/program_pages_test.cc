#include "env/os/program_pages.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <fstream>

namespace tidecp::os {
namespace {

constexpr std::array<char, 4 << 20> kTable{1};
int written = 1;

size_t resident_file_bytes() {
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages >> pages;
  return pages * getpagesize();
}

int read_table() {
  const volatile char* const bytes = kTable.data();
  int sum = 0;
  for (size_t i = 0; i < kTable.size(); i += 1024) sum += bytes[i];
  return sum;
}

TEST(ProgramPages, AreGivenBackAndReturnUnchanged) {
  ++written;
  ASSERT_EQ(read_table(), 1);
  const size_t before = resident_file_bytes();
  release_program_pages();
  EXPECT_LT(resident_file_bytes() + kTable.size() / 2, before);
  EXPECT_EQ(read_table(), 1);
  EXPECT_EQ(*static_cast<volatile int*>(&written), 2);
}

}  // namespace
}  // namespace tidecp::os
