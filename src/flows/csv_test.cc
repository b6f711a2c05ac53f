#include "flows/csv.h"

#include <gtest/gtest.h>

#include <random>

#include "flows/number.h"
#include "flows/scan.h"
#include "flows/text.h"

namespace tidecp::flows {
namespace {

std::string random_text(std::mt19937& random, size_t size, std::string_view letters) {
  std::string text(size, ' ');
  for (char& letter : text) letter = letters[random() % letters.size()];
  return text;
}

TEST(Csv, SplitsRowsOfEveryLength) {
  std::mt19937 random(1);
  Csv csv(',');
  std::vector<std::string_view> expected;
  for (int i = 0; i < 20'000; ++i) {
    const std::string row = random_text(random, i % 100, i % 2 == 0 ? "ab\xff," : "ab \t,,");
    split_into(expected, row, ',');
    if (row.empty()) expected.assign(1, "");
    for (std::string_view& field : expected) field = trimmed(field);
    ASSERT_EQ(csv.split(row), Csv::Outcome::kWhole);
    ASSERT_TRUE(std::ranges::equal(csv.fields(), expected)) << row;
  }
}

TEST(Csv, RefusesARowWiderThanASpreadsheet) {
  EXPECT_EQ(Csv(',').split(std::string(kMaxColumns - 1, ',')), Csv::Outcome::kWhole);
  EXPECT_EQ(Csv(',').split(std::string(kMaxColumns, ',')), Csv::Outcome::kWrongWidth);
}

TEST(Scan, ReadsDigitsAsTheStandardLibraryDoes) {
  std::mt19937 random(1);
  for (int i = 0; i < 50'000; ++i) {
    const std::string text = random_text(random, i % 9, "0123456789012345678901/:\xb9");
    ASSERT_EQ(parse_few_digits(text), parse_number<uint32_t>(text)) << text;
  }
}

}  // namespace
}  // namespace tidecp::flows
