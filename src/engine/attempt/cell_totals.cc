#include "engine/attempt/cell_totals.h"

#include "tensor/cells/imprint.h"

namespace tidecp::engine {
namespace {

constexpr double kEnergyTolerance = 1e-5;  // Values are rounded to floats, by up to 6e-8.
constexpr double kImprintTolerance = 1e-5;

}  // namespace

CellTotals CellTotals::of(const tensor::CellStore& store) {
  return {store.nonzeros(), store.digest(), store.energy()};
}

CellTotals CellTotals::operator+(const CellTotals& other) const {
  return {nonzeros + other.nonzeros, digest + other.digest, energy + other.energy};
}

CellTotals CellTotals::operator-(const CellTotals& other) const {
  return {nonzeros - other.nonzeros, digest - other.digest, energy - other.energy};
}

CellTotals CellTotals::of_team(Team& team, const tensor::CellStore& store) {
  return of_team(team, of(store));
}

CellTotals CellTotals::of_team(Team& team, const CellTotals& mine) {
  CellTotals sum;
  for (const CellTotals& part : team.gather(mine)) sum = sum + part;
  return sum;
}

bool have_same_cells(const CellTotals& published, const CellTotals& found,
                     const ledger::Settings& settings, ledger::CountKinds counts) {
  const bool same_number = found.nonzeros == published.nonzeros;
  const bool flows = settings.schema.is_flows();
  if (!counts.may_be_fractions()) {
    return same_number && found.digest == published.digest;
  }
  // Rounded sums depend on their order, which changes the digest. With both signs, the order also
  // decides whether a cell cancels exactly, and the rounding is relative to what cancelled.
  const bool may_cancel = !flows && settings.values == tensor::Values::kCount &&
                          (counts.unknown || counts.negative_squares > 0);
  if (!same_number && !may_cancel) return false;
  if (counts.unknown && published.energy == 0) return true;  // That release published none.
  const double slack = kEnergyTolerance * (std::abs(published.energy) + counts.negative_squares);
  return std::abs(found.energy - published.energy) <= slack;
}

// The weights have random signs, so the cells' errors add up as their squares do. The energy has
// neither what cancelled, nor values whose squares are too small for a float.
bool have_same_imprint(double published, double found, double energy, ledger::CountKinds counts) {
  return std::abs(found - published) <= kImprintTolerance * std::sqrt(std::abs(energy)) +
                                            std::sqrt(kEnergyTolerance * counts.negative_squares) +
                                            1 / tensor::kLargestValue;
}

// A sum rounds only past 2^53. If a cell got there and now holds less than half of that, its
// negative counts add up to 2^52, so their squares add up to 2^64 even if there are 2^40 of them.
bool may_have_rounded(const tensor::CellStore& store, ledger::CountKinds counts) {
  if (counts.negative_squares >= 0x1p64) return true;
  const auto largest = store.find({}, 1);
  return !largest.empty() && largest.front().count >= 0x1p52;
}

void check_cells(const Attempt& attempt, Team& team, const CellTotals& published,
                 const tensor::CellStore& store) {
  const CellTotals found = CellTotals::of_team(team, store);
  auto [counts, imprint] = locked(attempt.env(), [&]() LOCKED {
    return std::pair(attempt.state().batches.counts,
                     attempt.state().imprints.find(published.digest));
  });
  if (team.agree(have_same_cells(published, found, attempt.settings, {}))) return;
  // These read every cell, so they are left until the digests differ.
  double rounded =
      team.agree(counts.may_be_fractions()) || !may_have_rounded(store, counts) ? 0 : 1;
  team.sum({&rounded, 1});
  counts.inexact |= rounded > 0;
  double found_imprint = team.agree(imprint.has_value()) ? tensor::imprint_of(store.cells()) : 0;
  team.sum({&found_imprint, 1});
  if (team.agree(have_same_cells(published, found, attempt.settings, counts) &&
                 have_same_imprint(imprint.value_or(0), found_imprint, published.energy, counts))) {
    return;
  }
  throw Error(Code::kCorrupt, "the recovered cells differ from those of the latest version");
}

}  // namespace tidecp::engine
