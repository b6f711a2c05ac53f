#include "tools/cli/paths.h"

#include <regex>
#include <set>

#include "base/error.h"

namespace tidecp::cli {
namespace {

bool means_path(const std::string& name) {
  static const std::set<std::string> kOthers{
      "DIR", "credentials", "dir",   "json",   "kafka-config", "load",  "mmdb",
      "out", "output",      "paths", "server", "site-map",     "state", "truth"};
  return name.ends_with("-file") || name.ends_with("-dir") || kOthers.contains(name);
}

}  // namespace

void refuse_urls_as_paths(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (!means_path(option->get_single_name())) continue;
    // A transform comes before the option's other checks, which would only miss the file.
    option->transform([name = option->get_name()](std::string value) {
      // Path libraries fold a URL's two slashes into one. `host:/x` and `me@host:x` are scp's.
      static const std::regex kRemote("[^/]+:(/|$)|[^/:]+@[^/:]+:");
      if (std::regex_search(value, kRemote, std::regex_constants::match_continuous)) {
        throw Error(Code::kInvalid,
                    "{} must be a local file or folder, and {} is a URL or remote path: mount that "
                    "store, or copy "
                    "the files with its own tool",
                    name, value);
      }
      return value;
    });
  }
  for (CLI::App* command : app.get_subcommands({})) refuse_urls_as_paths(*command);
}

}  // namespace tidecp::cli
