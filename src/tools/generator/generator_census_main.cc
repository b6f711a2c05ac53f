// Measures a generated stream against each clause of the standard stream, by reading all of it.
//
//     generator_census ENTRIES [HOURS [SCENARIO [SEED [THREADS]]]]

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "base/parallel.h"
#include "tools/generator/census.h"

int main(int argc, char** argv) {
  using namespace tidecp;
  generator::Spec spec;
  if (argc > 1) spec.entries = std::stod(argv[1]);
  if (argc > 2) spec.hours = std::stoull(argv[2]);
  if (argc > 3) spec.scenario = generator::scenario_named(argv[3]);
  if (argc > 4) spec.seed = std::stoull(argv[4]);
  if (argc > 5) set_thread_count(std::stoi(argv[5]));
  spec.batch_entries = std::clamp<uint64_t>(spec.entries / 24'000, 1, 20'000);
  const generator::Stream stream(spec);
  const generator::Census census = generator::take_census(stream);
  fmt::print("nonzeros {} (the stream says {})\nhosts {} ({:.1f}% IPv6)\nports {}\n",
             census.nonzeros, stream.cells_before(stream.batches()), census.hosts,
             100 * census.ipv6_share, census.ports);
  fmt::print("repeats {:.1f}%\nlate {:.2f}%\n", 100 * census.repeat_share, 100 * census.late_share);
  fmt::print("new sources in an hour {:.1f}% to {:.1f}%\n", 100 * census.least_new_share,
             100 * census.most_new_share);
  fmt::print("nonzeros of the top 3 sources {:.1f}%\n", 100 * census.heavy_share);
  fmt::print("nonzeros of the top destination {:.1f}%\n", 100 * census.hot_share);
  fmt::print("sources with a neighbour {:.1f}%\n", 100 * census.adjacent_share);
  fmt::print("two cells of a destination share a port {:.1f}%\n", 100 * census.same_port_share);
  fmt::print("mixing {:.3f}\n", census.mixing);
}
