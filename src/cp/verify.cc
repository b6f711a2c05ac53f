#include "cp/verify.h"

#include <algorithm>

#include "cp/gather.h"
#include "cp/search.h"

namespace tidecp::cp {
namespace {

constexpr double kTolerance = 1e-5;

// The cells of the newest time bin.
class NewestBin {
 public:
  explicit NewestBin(const Als& als) : als_(als), time_(als.layout().modes() - 1) {
    const tensor::Cells& cells = als.layout().cells();
    Team& team = als.layout().team();
    const tensor::Labels& bins = cells.labels(time_);
    for (const tensor::Index i : cells.named(time_)) key_ = std::max(key_, bins[i]);
    for (const Key& other : team.gather(key_)) key_ = std::max(key_, other);
    key_ = team.agree(key_);
    const auto inside = [&](const tensor::Block& block, size_t i) {
      return bins[block.index[time_][i]] == key_;
    };
    energy_ = cells.filter(inside).energy();
    team.sum({&energy_, 1});
  }

  double fit(Spread rows) const {
    const std::span<const Key> bins = als_.layout().keys(time_);
    for (size_t i = 0; i < bins.size(); ++i) {
      if (bins[i] != key_) std::ranges::fill(rows.own[time_].row(i), 0);
    }
    Factors slice = als_.factors(std::move(rows));
    als_.measure(slice);
    return cp::fit(energy_ - 2 * slice.inner + hadamard(slice.grams).sum(), energy_);
  }

 private:
  const Als& als_;
  int time_;
  Key key_;
  double energy_;
};

Verification refit(Context context, const Model& model, const tensor::Cells& all,
                   VerifyEffort effort, uint64_t seed) {
  const int rank = context.settings.rank;
  Als als(context, all);
  const NewestBin newest(als);
  const auto converged_fit = [&](Factors& factors) {
    als.converge(factors, effort.most_sweeps, kTolerance);
    return context.team.agree(als.fit(factors));
  };

  Verification result{.nonzeros = als.nonzeros()};
  Factors factors = als.factors(als.layout().read(model));
  als.measure(factors);
  result.fit = als.fit(factors);
  result.newest_fit = newest.fit(factors.rows);
  result.continued = converged_fit(factors);
  result.newest_refit = newest.fit(std::move(factors.rows));

  for (int start = 0; start < effort.random_starts; ++start) {
    factors = als.random(rank, mix(seed) + start);
    const double fit = converged_fit(factors);
    if (fit > std::max(result.continued, result.random)) {
      result.newest_refit = newest.fit(std::move(factors.rows));
    }
    result.random = std::max(result.random, fit);
  }
  if (effort.contests > 0) {
    Search search(als, als.zeros(rank), seed);
    for (int left = effort.contests * std::max(rank / 32, 1); left > 0; --left) search.contest();
    result.seeded = converged_fit(search.incumbent());
    result.newest_seeded = newest.fit(std::move(search.incumbent().rows));
  }
  return result;
}

}  // namespace

double exact_fit(Context context, const Model& model, const tensor::Cells& all) {
  const Als als(context, all);
  Factors factors = als.factors(als.layout().read(model));
  als.measure(factors);
  return context.team.agree(als.fit(factors));
}

Verification verify(Context context, const Model& model, const tensor::Cells& all,
                    VerifyEffort effort, uint64_t seed) {
  double pieces = all.pieces();
  context.team.sum({&pieces, 1});
  Verification result;
  if (worth_gathering(context.team, pieces)) {
    on_root(context, model, all, [&](Context solo, const Model& whole, const auto& cells) {
      result = refit(solo, whole, cells, effort, seed);
    });
  } else {
    result = refit(context, model, all, effort, seed);
  }
  return context.team.agree(result);
}

}  // namespace tidecp::cp
