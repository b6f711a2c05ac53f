#include "tools/ingest/series/zeek_logs.h"

#include "tools/ingest/read/lines.h"
#include "tools/parsers/detect.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kFirstBytes = 64 << 10;

// Asks by the name alone first. A file that cannot be read is left to its reader, which says why.
bool is_so(auto test, const LogFile& file, const parsers::Options& options) try {
  if (!test(file.file.path, "", options)) return false;
  Input input(file.file.open());
  file.bound(input);
  Lines lines(input, kFirstBytes, 1);
  const std::string_view block = lines.next();
  return test(file.file.path, block.empty() ? lines.rest() : block, options);
} catch (const Error&) {
  return false;
}

}  // namespace

bool is_other_zeek_log(const LogFile& file, const parsers::Options& options) {
  return is_so(parsers::is_other_zeek_log, file, options);
}

bool is_long_connections(const LogFile& file, const parsers::Options& options) {
  return is_so(parsers::is_long_connections, file, options);
}

}  // namespace tidecp::ingest
