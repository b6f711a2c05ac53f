#include "cp/search/verify.h"

#include <algorithm>

#include "cp/outsize.h"
#include "cp/search/gather.h"
#include "cp/search/seeded_refit.h"

namespace tidecp::cp {
namespace {

constexpr double kTolerance = 1e-5;
constexpr int kIdleSteps = 4;  // Of a seeded refit, before it ends.

Verification refit(Context context, const Model& model, const tensor::Cells& all,
                   VerifyEffort effort, uint64_t seed, NoteProgress note) {
  const int rank = context.settings.rank;
  VerifyProgress progress{.steps = 1 + effort.random_starts * static_cast<int>(kOrders.size()) +
                                   (effort.contests > 0 ? 1 : 0)};
  note(progress);
  const auto count_step = [&] {
    ++progress.steps_done;
    note(progress);
  };
  Als als(context, all);
  const auto converged_fit = [&](Factors factors, Order order = Order::kTimeFirst) {
    als.converge(factors, effort.most_sweeps, kTolerance, order);
    als.measure_if_close(factors, als.fit(factors));
    return context.team.agree(als.fit(factors));
  };

  Verification result{.nonzeros = als.nonzeros()};
  Factors factors = als.factors(als.layout().read(model));
  als.measure(factors);
  result.fit = als.fit(factors);
  result.continued = converged_fit(std::move(factors));
  count_step();
  for (int start = 0; start < effort.random_starts; ++start) {
    for (const Order order : kOrders) {
      const double fit = converged_fit(als.random(rank, mix(seed) + start), order);
      result.random = std::max(result.random, fit);
      count_step();
    }
  }
  if (effort.contests > 0) {
    const int most_idle = kIdleSteps + effort.contests - 1;
    result.seeded = converged_fit(seeded_refit(als, most_idle, seed));
    // Components that cancel early can trap a signed refit, and a nonnegative model is signed too.
    if (!context.settings.nonnegative()) {
      context.settings.factors = factors::Kind::kNonnegative;
      Shards rows{.own = seeded_refit(Als(context, all), most_idle, ~seed).rows.own};
      result.seeded = std::max(result.seeded, converged_fit(als.factors(std::move(rows))));
    }
    count_step();
  }
  return result;
}

}  // namespace

double Verification::ratio() const {
  // Any one cell is a model that fits a little. So if no refit does, they have all failed.
  const double best = std::max({continued, random, seeded});
  return best > 0 ? fit / best : 0;
}

double exact_fit(Context context, const Model& model, const tensor::Cells& all) {
  if (is_magnified(model.summary)) return exact_fit(context, shrunk(model), shrunk(all));
  const Als als(context, all);
  Factors factors = als.factors(als.layout().read(model));
  als.measure(factors);
  return context.team.agree(als.fit(factors));
}

Verification verify(Context context, const Model& model, const tensor::Cells& all,
                    VerifyEffort effort, uint64_t seed, NoteProgress note) {
  if (is_magnified(model.summary))
    return verify(context, shrunk(model), shrunk(all), effort, seed, note);
  double pieces = all.pieces();
  context.team.sum({&pieces, 1});
  Verification result;
  if (should_gather(context, pieces, all)) {
    on_root(context, model, all, [&](Context solo, const Model& whole, const auto& cells) {
      result = refit(solo, whole, cells, effort, seed, note);
    });
  } else {
    result = refit(context, model, all, effort, seed, note);
  }
  return context.team.agree(result);
}

}  // namespace tidecp::cp
