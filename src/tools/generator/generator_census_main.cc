// Measures a generated stream against each clause of the standard stream, by reading all of it.
//
//     generator_census ENTRIES [SEED [THREADS]]

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "base/parallel.h"
#include "tools/generator/census.h"
#include "tools/generator/planted_fit.h"

int main(int argc, char** argv) {
  using namespace tidecp;
  constexpr uint64_t kMostEntriesInMemory = 60'000'000;
  generator::Spec spec;
  if (argc > 1) spec.entries = std::stod(argv[1]);
  if (argc > 2) spec.seed = std::stoull(argv[2]);
  if (argc > 3) set_thread_count(std::stoi(argv[3]));
  spec.batch_entries = std::clamp<uint64_t>(spec.entries / 24'000, 1, 20'000);
  const generator::Stream stream(spec);
  const generator::Census census = generator::take_census(stream);
  fmt::print("nonzeros {}\nhosts {} ({:.1f}% IPv6)\nports {}\n", census.nonzeros, census.hosts,
             100 * census.ipv6_share, census.ports);
  fmt::print("repeats {:.1f}%\nlate {:.2f}%\n", 100 * census.repeat_share, 100 * census.late_share);
  fmt::print("new sources in an hour {:.1f}% to {:.1f}%\n", 100 * census.least_new_share,
             100 * census.most_new_share);
  fmt::print("nonzeros of the top 3 sources {:.1f}%\n", 100 * census.heavy_share);
  for (const double hours : {0.001, 0.01, 0.1, 0.5, 1.0, 1.5, 2.5, 6.5, 12.5, 24.0}) {
    const uint64_t entries = spec.entries * hours / spec.hours;
    if (entries < 1000 || entries > kMostEntriesInMemory) continue;
    fmt::print("planted fit after {} hours {:.3f}\n", hours,
               generator::planted_fit(stream, stream.batches_holding(entries)));
  }
}
