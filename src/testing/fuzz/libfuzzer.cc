// The entry points of libFuzzer, which leaves arguments that start with "--" to its target.
//
//   fuzzer                                  lists the targets
//   fuzzer --target=NAME --seed-into=DIR    writes its seeds
//   fuzzer --target=NAME DIR_OR_FILE...     fuzzes it, or runs it on those files

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <span>

#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

Target chosen;

std::string_view flag(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) return argument.substr(prefix.size());
  }
  return {};
}

void write_seeds(const std::vector<Bytes>& seeds, const std::filesystem::path& dir) {
  std::filesystem::create_directories(dir);
  for (size_t number = 0; const Bytes& seed : seeds) {
    std::ofstream(dir / fmt::format("seed-{}", number++), std::ios::binary) << seed;
  }
}

void choose_target(std::span<char*> arguments) {
  spdlog::set_level(spdlog::level::off);
  const Targets targets = all_targets();
  const std::string_view name = flag(arguments, "--target=");
  const auto found = std::ranges::find(targets, name, &Target::name);
  if (found == targets.end()) {
    for (const Target& target : targets) fmt::print("{}\n", target.name);
    std::exit(name.empty() ? 0 : 2);
  }
  chosen = *found;
  // A target may fork as it makes them, which it must do before libFuzzer has threads and handlers.
  const std::vector<Bytes> seeds = chosen.seeds();
  if (const std::string_view dir = flag(arguments, "--seed-into="); !dir.empty()) {
    write_seeds(seeds, dir);
    std::exit(0);
  }
}

}  // namespace
}  // namespace tidecp::fuzz

// libFuzzer does not watch a forked copy, and a fork's cost grows with the quarantine.
// NOLINTNEXTLINE(bugprone-reserved-identifier): the sanitizer fixes the name.
extern "C" const char* __asan_default_options() {
  return "handle_abort=1:max_allocation_size_mb=2048:quarantine_size_mb=8";
}

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  tidecp::fuzz::choose_target(std::span(*argv, *argc));
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tidecp::fuzz::chosen.run({reinterpret_cast<const char*>(data), size});
  return 0;
}
