#include "cp/search/verify.h"

#include <algorithm>

#include "cp/outsize.h"
#include "cp/search/gather.h"
#include "cp/search/search.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

constexpr double kTolerance = 1e-5;

constexpr int kSettlingSweeps = 12;

// A model from nothing. Scouts alone stall where components gain only together, so moves that
// change many follow the contests.
Factors built(Als& als, int contests, uint64_t seed, absl::FunctionRef<void()> after_contest) {
  Search search(als, als.zeros(als.settings().rank), seed);
  for (int left = contests; left > 0; --left) {
    search.contest();
    after_contest();
  }
  const double memory = als.settings().search->effort.memory_of_a_shake;
  for (int move = 0; move < contests / 3 && search.has_room(memory); ++move) {
    if (!als.settings().nonnegative()) {
      search.hopeful_contest(0);  // These two may fold.
      search.fine_contest(0);
      search.random_contest(kSettlingSweeps, kSettlingSweeps,
                            move % 2 == 0 ? Signs::kPositive : Signs::kBoth);
    } else if (move % 2 == 0) {
      search.parting_contest(kSettlingSweeps);
    } else {
      search.regrowing_contest(kSettlingSweeps);
    }
    search.folding_contest();
  }
  return als.factors(whole(als.layout(), search.incumbent().rows));
}

Verification refit(Context context, const Model& model, const tensor::Cells& all,
                   VerifyEffort effort, uint64_t seed, NoteProgress note) {
  const int rank = context.settings.rank;
  const int contests = effort.contests * std::max(rank / 32, 1);
  const int refits =
      1 + effort.random_starts * static_cast<int>(std::size(kOrders)) + (contests > 0 ? 1 : 0);
  VerifyProgress progress{.steps = refits + contests};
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
    // Components that cancel early can trap a signed search, and a nonnegative model is a signed
    // one too.
    if (!context.settings.nonnegative()) {
      als.solve_for(factors::Kind::kNonnegative);
      Factors start = built(als, contests, seed, [] {});
      als.solve_for(factors::Kind::kSigned);
      result.seeded = converged_fit(std::move(start));
    }
    const double fit = converged_fit(built(als, contests, seed, count_step));
    result.seeded = std::max(result.seeded, fit);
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
