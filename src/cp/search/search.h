#pragma once

// The search for a better model of a tensor that one member holds. It has one move, the *contest*:
// the best model so far is joined with other components, swept, narrowed to its rank and converged,
// and the result takes its place if it is better. Methods differ in where those components come
// from, and return the energy gained.

#include "cp/search/holes.h"
#include "cp/search/inventory.h"
#include "cp/search/recruits.h"
#include "cp/solve/als.h"

namespace tidecp::cp {

// A pattern with this many times the energy of the weakest component should take its place, however
// little that gains. A lesser lead may be a sample's noise.
inline constexpr double kClearLead = 1.25;

// A model that comes of chance may blend patterns that scouts keep apart. So it must win by this
// share of the gate's allowance.
inline constexpr double kClearWin = 0.1;

// A contest that gains less than this share of that is idle.
inline constexpr double kIdleGain = 0.05;

// Shares of the tensor's energy below this are lost in the rounding of floats.
inline constexpr double kNegligibleShare = 3e-7;

// How many scouts go out together in a probe, and in a search.
size_t scout_count(int rank, tensor::Values values);
size_t search_scouts(int rank, tensor::Values values);

// Seeds are drawn among so many cells.
// A community that rivals the weakest component then has several cells in the sample for each of
// its hosts, which tells it from the hundreds that do not.
inline constexpr double kSampleCells = 200'000;

Shards times(const Shards& rows, const PerMode& mix);  // Each mode's by its matrix. Local.

class Search {
 public:
  // Borrows `als`, whose team is of one. `start` has a row for every label, and is swept or zero.
  // `weights` are those of a core. The last two are as in Residual.
  Search(const Als& als, Factors start, uint64_t seed, Weights weights = {}, double least_find = 0);

  Search fork(uint64_t seed) const;  // A copy that draws other numbers.

  const Als& als() const { return als_; }
  Residual residual() const { return {als_.layout(), best_.rows, weights_, least_find_}; }
  Factors& best() { return best_; }
  double weakest() const;    // What the best model would lose with one component less.
  double allowance() const;  // The gate's, for that model.

  // Patterns that the model leaves out, grown from seeds of one kind of draw. See seeds.h.
  enum class Seeds : uint8_t { kUsual, kFine };
  double try_scouts(Seeds seeds);
  double grow(int most_idle);  // Those until so many in a row gain little.

  // Groups of patterns that cross, from an inventory. See fold.h.
  double try_folds();
  std::optional<double> unlisted() const { return unlisted_; }  // Of the last one, if any.

  // Half of the components, each cut in two at random.
  double try_twins();

  // Weak components, sent to where patterns cross. See recruits.h. A draft holds only until the
  // model or its finds change.
  std::vector<Draft> drafts() const;
  double try_recruits(const Draft& draft);

  // Another model of the same rank, which is swept. It may also win as it is.
  double try_model(Factors other);

  Factors regrown(Shards rows);  // The model that scouts grow from these rows.

  // A label that rides on a family of components. See tangle.h.
  double try_ride();

  // Two changes that gain no fit, and return whether they were made. The first grows anew the pairs
  // that cancel for nothing. The second is among patterns whose gain is lost in the rounding of the
  // fit, as beside a huge count, so pruning is its judge.
  bool unfold();
  bool try_faint();

  // How much energy the chance of the core may have added to components that belong under the bar.
  double sampling_error(double bar) const;

  // The best model and, in up to `most` further columns, its *reserves*: the components of `base`
  // that it has dropped, and other patterns that it leaves out, if they have `least` energy.
  struct Widened {
    Factors model;
    bool is_complete;  // No pattern with twice that is left.
  };
  Widened with_reserves(const Factors& base, double least, size_t most) const;

  // What the model leaves out, from one more party of scouts.
  Scouts scout(Seeds seeds);
  const std::vector<double>& finds() const { return finds_; }  // The energies of all so far.

  // Those since the model last gained much, which may have taken some in.
  std::span<const double> last_finds() const { return std::span(finds_).subspan(outdated_finds_); }
  double best_left_out() const;  // The strongest of those that has no component.

 private:
  double clear_win() const;
  Shards without(std::span<const size_t> components) const;  // The best model's rows.
  Factors joined(const Shards& base, const Shards& others) const;
  std::shared_ptr<const Shards> kept_for_drafts(const Scouts& scouts) const;
  Factors terms_of_drafts() const;
  Factors narrowed(Factors wide, int width) const;
  Factors with_finds(const Scouts& scouts, size_t count) const;
  double contest(Factors wide, int most_sweeps, double least_gain);
  double judge(Factors challenger, int most_sweeps, double least_gain);
  double adopt_if_better(Factors challenger, double least_gain);

  const Als& als_;
  Factors best_;
  uint64_t seed_;
  Weights weights_;
  double least_find_;
  tensor::Cells sample_;
  std::vector<Seed> tried_;
  std::vector<double> finds_;
  size_t outdated_finds_ = 0;
  // For drafts: the best finds of the first party after those, and of the last inventory.
  std::shared_ptr<const Shards> scouted_;
  std::shared_ptr<const Shards> listed_;
  std::optional<double> unlisted_;
};

}  // namespace tidecp::cp
