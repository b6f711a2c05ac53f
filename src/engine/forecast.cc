#include "engine/forecast.h"

#include <map>

#include "intake/stripe_format.h"

namespace tidecp::engine {
namespace {

// The round needs the same writers next, so waiting for them loses little.
constexpr Duration kPatience = 500ms;

struct AskHeavy {
  static constexpr net::MessageKind kKind = 73;
  static constexpr Lane kLane = Lane::kRound;
  using Reply = std::vector<partition::HeavySlice>;

  std::vector<log::ObjectId> stripes;
  uint64_t entries = 0;  // In those.
  uint32_t writers = 0;
  uint32_t workers = 0;
};

}  // namespace

// The writer may not have heard of the admission yet, so batches that are repeats count too.
void serve_forecasts(const Site& site) {
  site.rpc.serve<AskHeavy>([&site](NodeId, const AskHeavy& ask) {
    if (ask.writers == 0 || ask.workers == 0) throw Error(Code::kInvalid, "a round has no team");
    std::vector<std::shared_ptr<const Bytes>> stripes;
    for (const log::ObjectId id : ask.stripes) {
      if (auto bytes = site.writer.cached(id)) stripes.push_back(std::move(bytes));
    }
    return unlocked(site.rpc.env(), [&] {
      partition::SliceCounter counter(ask.entries, ask.writers, ask.workers);
      for (const auto& bytes : stripes) {
        for (const BytesView batch : intake::unpack_stripe(*bytes, {})) {
          counter.add(tensor::read_sources(batch));
        }
      }
      return std::move(counter).heavy();
    });
  });
}

partition::Forecast forecast(const Attempt& attempt, ledger::StripeNumber after,
                             ledger::StripeNumber through) {
  partition::Forecast forecast;
  std::map<NodeId, AskHeavy> asks;
  for (ledger::StripeNumber number = after + 1; number <= through; ++number) {
    const ledger::Stripe& stripe = attempt.state().catalog.stripe(number);
    forecast.entries += stripe.entries;
    if (!attempt.state().is_worker(stripe.writer)) continue;
    asks[stripe.writer].stripes.push_back(stripe.receipt.id);
    asks[stripe.writer].entries += stripe.entries;
  }
  const size_t workers = attempt.workers->size();
  if (forecast.entries < partition::kLeastHeavy) return forecast;

  net::Calls<AskHeavy> calls(attempt.site.rpc);
  for (auto& [writer, ask] : asks) {
    ask.writers = asks.size();
    ask.workers = workers;
    calls.add(writer, ask);
  }
  const Time deadline = attempt.env().now() + kPatience;
  while (const auto answer = calls.next(deadline)) {
    if (answer->reply) std::ranges::copy(*answer->reply, std::back_inserter(forecast.heavy));
  }
  return forecast;
}

}  // namespace tidecp::engine
