#include "engine/balance/forecast.h"

#include <map>

#include "intake/stripe_format.h"

namespace tidecp::engine {
namespace {

// The round needs the same writers next, so waiting for them loses little.
constexpr Duration kPatience = 500ms;

struct Counts {
  std::vector<partition::HeavySlice> heavy;
  std::vector<uint64_t> by_node;
};

struct AskCounts {
  static constexpr net::MessageKind kKind = 73;
  static constexpr Lane kLane = Lane::kRound;
  using Reply = Counts;

  std::vector<fragments::ObjectId> stripes;
  uint64_t entries = 0;  // In those.
  uint32_t writers = 0;
  uint32_t workers = 0;
  Version placed_as = 0;  // If set, count by node too, with this version's placement.
};

// The writer may not have heard of the admission yet, so batches that are repeats count too.
Counts count(const AskCounts& ask, std::span<const std::shared_ptr<const Bytes>> stripes,
             const partition::Placement* placement, Atom atom) {
  partition::SliceCounter counter(ask.entries, ask.writers, ask.workers);
  std::vector<uint64_t> by_node(placement != nullptr ? kMaxNodes : 0);
  for (const auto& bytes : stripes) {
    for (const BytesView batch : intake::unpack_stripe(*bytes, {})) {
      counter.add(tensor::read_sources(batch));
      if (placement == nullptr) continue;
      const auto entries = wire::decode<tensor::Entries>(batch);
      for (size_t i = 0; i < entries.size(); ++i)
        ++by_node[placement->owner_at(entries.position(i, atom))];
    }
  }
  return {std::move(counter).heavy(), std::move(by_node)};
}

}  // namespace

void serve_forecasts(const Site& site) {
  site.rpc.serve<AskCounts>([&site](NodeId, const AskCounts& ask) LOCKED {
    if (ask.writers == 0 || ask.workers == 0) throw Error(Code::kInvalid, "a round has no team");
    const ledger::State& state = site.ledger.state();
    Env& env = site.rpc.env();
    site.ledger.wait_until(env.now() + kPatience / 2,
                           [&] { return state.latest_version() >= ask.placed_as; });
    const bool placed = ask.placed_as != 0 && state.latest_version() == ask.placed_as;
    const auto placement = placed ? state.latest()->placement.pointer() : nullptr;
    std::vector<std::shared_ptr<const Bytes>> stripes;
    for (const fragments::ObjectId id : ask.stripes) {
      if (auto bytes = site.writer.cached(id)) stripes.push_back(std::move(bytes));
    }
    const Atom atom = state.founding.atom;
    return unlocked(env, [&] { return count(ask, stripes, placement.get(), atom); });
  });
}

partition::Forecast forecast(const Attempt& attempt, const Share& share,
                             ledger::StripeNumber through, std::span<const Tally> tallies) {
  const ledger::State& state = attempt.state();
  partition::Forecast forecast{.stored = share.model.summary.nonzeros};
  std::map<NodeId, AskCounts> asks;
  for (ledger::StripeNumber number = share.through + 1; number <= through; ++number) {
    const ledger::Stripe& stripe = state.catalog.stripe(number);
    forecast.entries += stripe.entries;
    if (!state.is_worker(stripe.writer)) continue;
    asks[stripe.writer].stripes.push_back(stripe.receipt.id);
    asks[stripe.writer].entries += stripe.entries;
  }
  const size_t workers = attempt.workers->size();
  if (forecast.entries < partition::kLeastHeavy) return forecast;
  const bool by_node = partition::bursts_matter(forecast.entries, workers) &&
                       state.latest() != nullptr && *state.latest()->placement == *share.placement;

  net::Calls<AskCounts> calls(attempt.site.rpc);
  for (auto& [writer, ask] : asks) {
    ask.writers = asks.size();
    ask.workers = workers;
    ask.placed_as = by_node ? state.latest_version() : 0;
    calls.add(writer, ask);
  }
  std::vector<partition::Load> counted(kMaxNodes);
  uint64_t counted_entries = 0;
  size_t answers = 0;
  const bool is_sparse = attempt.site.rpc.topology().is_sparse(workers);
  const Time began = attempt.env().now();
  Time deadline = began + kPatience;
  while (const auto answer = calls.next(deadline)) {
    // The slowest of many writers takes several times as long as most, and knows little more.
    if (is_sparse && ++answers == asks.size() * 3 / 4) {
      const Time now = attempt.env().now();
      deadline = std::min(deadline, now + (now - began) / 2);
    }
    if (!answer->reply) continue;
    const auto& [heavy, entries] = *answer->reply;
    std::ranges::copy(heavy, std::back_inserter(forecast.heavy));
    if (entries.size() != kMaxNodes) continue;
    for (NodeId node = 0; node < kMaxNodes; ++node) counted[node].arriving += entries[node];
    counted_entries += asks.at(answer->from).entries;
  }
  if (!by_node || 4 * counted_entries < 3 * forecast.entries) return forecast;
  for (partition::Load& load : counted)
    load.arriving *= static_cast<double>(forecast.entries) / counted_entries;
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    counted[(*attempt.workers)[seat]].stored = tallies[seat].load.stored;
  }
  forecast.counted = std::move(counted);
  return forecast;
}

}  // namespace tidecp::engine
