// Times the parsers on files that it first reads into memory, in the processor's time. A name that
// ends in ".body" is read as a batch body. Any other file is a log: its lines are first only
// parsed, and then read as connections.

#include <ctime>
#include <fstream>
#include <sstream>

#include "flows/batch.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/reader.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

constexpr int kRuns = 15;

size_t count_entries(std::span<const std::string_view> lines) {
  const Options options;
  const auto format = format_for(lines.front(), {}, options);
  size_t entries = 0;
  for (const std::string_view line : lines)
    entries += format->parse(line).kind == Row::Kind::kEntry;
  return entries;
}

size_t count_connections(std::span<const std::string_view> lines) {
  constexpr size_t kStep = 64;
  const Options options;
  Reader reader(options, {});
  Output out;
  for (size_t at = 0; at < lines.size(); at += kStep) {
    reader.read({lines[at].begin(), lines[std::min(at + kStep, lines.size()) - 1].end()}, out);
    out.records.clear();
    out.flows.clear();
  }
  reader.finish(out);
  return reader.tally().entries;
}

void time_file(const std::string& path) {
  const std::string text = (std::stringstream() << std::ifstream(path).rdbuf()).str();
  std::vector<std::string_view> lines;
  split_into(lines, text, '\n', absl::SkipEmpty());
  if (lines.empty()) return;
  const auto time = [&](std::string_view unit, auto count) {
    double seconds = INFINITY;
    size_t found = 0;
    for (int run = 0; run < kRuns; ++run) {
      const std::clock_t start = std::clock();
      found = count();
      seconds = std::min(seconds, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    }
    fmt::print("{:<16} {:6.0f} ns a row {:6.2f}M rows/s {:5.2f} GB/s {:8} {}\n", path,
               1e9 * seconds / lines.size(), 1e-6 * lines.size() / seconds,
               1e-9 * text.size() / seconds, found, unit);
  };
  if (path.ends_with(".body")) {
    return time("entries", [&] { return flows::decode_csv({}, {}, text).size(); });
  }
  time("entries", [&] { return count_entries(lines); });
  time("connections", [&] { return count_connections(lines); });
}

}  // namespace
}  // namespace tidecp::parsers

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) tidecp::parsers::time_file(argv[i]);
}
