// Times what one writer of a large cluster does in a round: dealing its stripes to all seats.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "engine/attempt/delivery.h"
#include "engine/attempt/seat_finder.h"
#include "intake/stripe_format.h"
#include "tools/generator/stream.h"

namespace tidecp {
namespace {

// Only counts what it is given to send.
class MuteTeam final : public Team {
 public:
  explicit MuteTeam(size_t size) : Team(first_nodes(size), 0) {}

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    for (const Bytes& part : outgoing) sent_bytes += part.size();
    return {};
  }
  Bytes reduce(Bytes mine, Merge /*merge*/) override { return mine; }
  Bytes broadcast(Bytes value) override { return value; }

  uint64_t sent_bytes = 0;
};

void run(const generator::Spec& spec, size_t workers, size_t batches, int rounds) {
  const generator::Stream stream(spec);
  std::vector<Bytes> encoded(batches);
  for (size_t i = 0; i < batches; ++i)
    encoded[i] = wire::encode(stream.batch(stream.batches() / 2 + 32 * i));
  const auto stripe = std::make_shared<const Bytes>(
      intake::pack_stripe(std::vector<BytesView>(encoded.begin(), encoded.end())));
  const std::array own{engine::Fetched{ledger::Stripe(), stripe}};

  MuteTeam team(workers);
  const auto placement = partition::Placement::even(team.members(), 33);
  const std::clock_t began = std::clock();
  for (int round = 0; round < rounds; ++round)
    engine::deliver(team, own, {}, Atom::kSegment, engine::SeatFinder(placement, team));
  const double entries = batches * spec.batch_entries;
  fmt::print("{:.0f} ns an entry, of {:.1f} bytes in the stripe and {:.1f} as delivered\n",
             1e9 * (std::clock() - began) / CLOCKS_PER_SEC / rounds / entries,
             stripe->size() / entries, team.sent_bytes / entries / rounds);
}

}  // namespace
}  // namespace tidecp

int main(int argc, char** argv) {
  tidecp::generator::Spec spec{.entries = 50'000'000'000, .batch_entries = 100'000, .hours = 9};
  size_t workers = 1000;
  size_t batches = 20;
  int rounds = 20;
  CLI::App app("Times the routing of a writer's stripes");
  app.add_option("--workers", workers)->capture_default_str();
  app.add_option("--batches", batches)->capture_default_str();
  app.add_option("--batch-entries", spec.batch_entries)->capture_default_str();
  app.add_option("--rounds", rounds)->capture_default_str();
  app.add_option("--seed", spec.seed)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  tidecp::run(spec, workers, batches, rounds);
}
