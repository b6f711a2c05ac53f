// Times the parsers on one core, on files that it first reads into memory. A name that ends in
// ".body" is read as a batch body, one in ".json" as JSON, and any other as a table.

#include <ctime>
#include <fstream>
#include <sstream>

#include "flows/batch.h"
#include "tools/parsers/format.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

constexpr int kRuns = 15;

size_t count_entries(std::string_view path, std::string_view text,
                     std::span<const std::string_view> lines) {
  if (path.ends_with(".body")) return flows::decode_csv({}, {}, text).size();
  const Options options;
  const auto format =
      path.ends_with(".json") ? make_json_format(options) : make_table_format(options);
  size_t entries = 0;
  for (const std::string_view line : lines)
    entries += format->parse(line).kind == Row::Kind::kEntry;
  return entries;
}

void time_file(const std::string& path) {
  const std::string text = (std::stringstream() << std::ifstream(path).rdbuf()).str();
  std::vector<std::string_view> lines;
  split_into(lines, text, '\n', absl::SkipEmpty());
  double seconds = INFINITY;
  size_t entries = 0;
  for (int run = 0; run < kRuns; ++run) {
    const std::clock_t start = std::clock();
    entries = count_entries(path, text, lines);
    seconds = std::min(seconds, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  fmt::print("{:<16} {:6.0f} ns a row {:6.2f}M rows/s {:5.2f} GB/s {:8} entries\n", path,
             1e9 * seconds / lines.size(), 1e-6 * lines.size() / seconds,
             1e-9 * text.size() / seconds, entries);
}

}  // namespace
}  // namespace tidecp::parsers

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) tidecp::parsers::time_file(argv[i]);
}
