// Measures a generated stream against each clause of the standard stream, by reading all of it.
//
//     generator_census ENTRIES [SEED [THREADS]]

#include <fmt/format.h>

#include <string>

#include "base/parallel.h"
#include "generator/census.h"

int main(int argc, char** argv) {
  using namespace tidecp;
  generator::Spec spec{.batch_entries = 20'000};
  if (argc > 1) spec.entries = std::stod(argv[1]);
  if (argc > 2) spec.seed = std::stoull(argv[2]);
  if (argc > 3) set_thread_count(std::stoi(argv[3]));
  const generator::Census census = generator::take_census(generator::Stream(spec));
  fmt::print("nonzeros {}\nhosts {} ({:.1f}% IPv6)\nports {}\n", census.nonzeros, census.hosts,
             100 * census.ipv6_share, census.ports);
  fmt::print("repeats {:.1f}%\nlate {:.2f}%\n", 100 * census.repeat_share, 100 * census.late_share);
  fmt::print("new sources in an hour {:.1f}% to {:.1f}%\n", 100 * census.least_new_share,
             100 * census.most_new_share);
  fmt::print("nonzeros of the top 3 sources {:.1f}%\n", 100 * census.heavy_share);
}
