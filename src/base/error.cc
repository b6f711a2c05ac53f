#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace tidecp {

void crash(std::string_view broken, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), broken);
  std::abort();
}

}  // namespace tidecp
