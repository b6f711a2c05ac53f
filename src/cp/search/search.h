#pragma once

#include "cp/search/holes.h"
#include "cp/search/inventory.h"
#include "cp/solve/als.h"

namespace tidecp::cp {

// A pattern with this many times the energy of the weakest component should take its place, however
// little that gains. A lesser lead may be a miniature's noise.
inline constexpr double kClearLead = 1.25;

// How many scouts go out together in a probe.
size_t scout_count(int rank, tensor::Values values);

// The same for a search of all cells, and the cells among which it draws their seeds. Collective.
size_t search_scouts(int rank, tensor::Values values);
tensor::Cells search_sample(const Layout& layout, uint64_t seed);

// The search for a better model of all cells. An incumbent meets challengers, and is replaced only
// by one whose exact fit is better than its own, or well above an estimate of that. Methods are
// collective, and most return the energy gained.
class Search {
 public:
  // `start` is the first incumbent. Borrows `als`. Quick contests scout the miniature, if given.
  Search(Als& als, Factors start, uint64_t seed, std::optional<Miniature> miniature = {});

  Factors& incumbent() { return incumbent_; }

  bool has_miniature() const { return miniature_.has_value(); }

  // From now on scouts read this miniature, or with none all cells.
  void scout_in(std::optional<Miniature> miniature);

  // The incumbent's <X, M> is within about `doubt` of `inner`. A quick contest then reads the cells
  // to measure it only if that could explain the challenger's lead.
  void estimate_incumbent(double inner, double doubt);

  // Scouts widen the incumbent, which is swept already and has no core. The wide model is swept,
  // pruned, and swept.
  double contest();

  // The same in one sweep. The incumbent need not be swept, but is afterwards.
  // Only scouts that rival its weakest component join, and only if they promise to gain `least`. So
  // often there is no challenger.
  double quick_contest(double least = 0);

  // The same after one of those, but with no sweep unless the scouts promise to gain `least`.
  double hopeful_contest(double least);

  // The same with the seeds of draw_fine_seeds(), for many light patterns in much noise.
  double fine_contest(double least);

  // A contest for the groups that cross in an inventory. It follows another.
  double folding_contest();
  bool is_barren() const { return is_barren_; }  // Its inventory, as in Crossings.

  // A contest for components whose members drift: each becomes two, one before a time and one from
  // it on. Only those that promise clearly more than the weakest component holds are tried.
  double split_contest();

  // A contest among patterns whose gain is lost in the rounding of the fit, as beside a huge count.
  // Pruning still tells their worth, so it is the judge. Returns whether the incumbent has changed.
  bool faint_contest();

  // A challenger in which the incumbent's spent pairs, as in fold.h, are grown anew. It is easier
  // to read, so it wins unless it loses clearly. Returns whether no such pair is left.
  bool unfold();

  // A signed model leaves a local optimum through components that cancel for a while. The next two
  // contests are for a model that cannot. Each ends with up to `most_sweeps`, and must win clearly.

  // Half of the components are cut in two at random before pruning. That finds broad patterns which
  // several narrow ones would fit better.
  double parting_contest(int most_sweeps);

  // Up to half of the components, the weakest, are grown anew, some from random columns. That finds
  // narrow patterns which one broad one would fit nearly as well.
  double regrowing_contest(int most_sweeps);

  // A challenger that leaves the incumbent's local optimum, in up to four steps. It must win
  // clearly: where the best model is not unique, its components are arbitrary blends of patterns
  // that scouts keep apart.
  struct Escape {
    // It starts from nothing, or else from the incumbent without what cancels. Contests regrow it.
    bool from_nothing = false;
    // It is crossed with a random start that has had this many sweeps, if any.
    int random_sweeps = 0;
    Signs signs = Signs::kPositive;  // Of that start.
    // Unless that brought a ride, a label then rides on its largest family, as in tangle.h. The
    // last two steps each end with up to this many sweeps, and each is undone unless it gains.
    int most_sweeps = 0;
  };
  double escape(Escape plan);

  // A challenger that is crossed with a random start, as in an escape, and must win as clearly.
  // Contests change one component at a time, and this finds those that only gain together. Given a
  // miniature, it reads all cells only if it gains there.
  double random_contest(int random_sweeps, int most_sweeps, Signs signs = Signs::kPositive);

  // A refit, from a random start with these signs or else from nothing, which has up to
  // `most_sweeps` to converge. It and the incumbent then take what they lack from each other. The
  // winner of those three must win as clearly.
  double restart(std::optional<Signs> signs, int most_sweeps);

  bool has_room(double times = 1) const;  // For moves that take `times` the memory of an escape.

  double allowance() const;  // The gate's, for the incumbent.
  Standing standing() const;

  // The energies of what the last scouts found, strongest first.
  const std::vector<double>& rivals() const { return rivals_; }

  // The strongest find of any contest that had less than this energy, or 0. The last scouts avoid
  // the hosts that earlier ones tried, and so may see none of what those left out.
  double best_find_below(double energy) const;

  // What has been futile. It rises as challengers lose.
  Futile& futile() { return futile_; }

  // Of the last finds that may rival the incumbent. An escape's are not among them.
  const std::vector<Holes>& holes() const { return holes_; }

 private:
  enum class Seeding : uint8_t { kUsual, kFine, kInventory };

  double with_seeding(Seeding seeding, absl::FunctionRef<double()> contest);
  Scouts scout(const Shards& explained, int passes);
  Scouts scout_all_cells();
  Scouts scout_miniature(PerMode& grams);
  Shards explained() const;
  std::optional<Factors> quick_challenger(double least_promise, double least_find,
                                          size_t most_joining = SIZE_MAX);
  Factors mixed_with(Scouts scouts, const PerMode& wide, const PerMode& mix);
  double judge_quickly(std::optional<Factors> challenger);
  void sweep_while_catching_up(Factors& challenger);
  const Layout& scouted() const { return miniature_ ? miniature_->layout() : als_.layout(); }
  Weights weights() const { return miniature_ ? miniature_->weights() : Weights(); }
  void regrow(Factors start);
  Shards remixed(const PerMode& mix) const;  // The incumbent's rows times that.
  // The `count` components with the least keys on the root.
  std::vector<size_t> components_by(absl::FunctionRef<double(size_t)> key, size_t count) const;
  std::vector<size_t> agreed(std::vector<size_t> components) const;
  // The incumbent's rows with zeros for some components, and with a second column for each.
  Shards without(std::span<const size_t> components) const;
  Shards with_twins(std::span<const size_t> components) const;
  Factors from_nothing(int most_sweeps);
  Factors random_start(int sweeps, Signs signs);
  std::optional<Factors> rehearsed_start(int sweeps, Signs signs);
  Factors crossed(Factors other);
  Factors blended(Factors other);
  double judge_settled(Factors challenger, int most_sweeps);
  std::optional<Factors> ridden();
  Factors narrowed(Factors wide);
  Factors shared(Factors factors) const;
  PerMode agreed_pruning(const PerMode& wide) const;
  // Completes the owners' rows of a wide model times `mix`, but for their copies.
  Factors completed(Shards rows, const PerMode& wide, const PerMode& mix);
  double judge(Factors challenger, double least_gain = 0);

  Als& als_;
  Factors incumbent_;
  uint64_t seed_;
  std::optional<Miniature> miniature_;
  tensor::Cells sample_;
  std::vector<Seed> tried_;
  std::optional<double> doubt_;  // Of the incumbent's `inner`, once it has one.
  std::vector<double> rivals_;
  std::vector<double> all_finds_;  // Their energies. An escape's are not among them.
  std::vector<Holes> holes_;
  bool regrowing_ = false;
  bool is_barren_ = false;
  Seeding seeding_ = Seeding::kUsual;
  // Whether the next quick challenger may be a fold, as in fold.h, and then whether it is one.
  bool folding_ = false;
  bool fold_lost_ = false;  // Then this search tries no other.

  // A nonnegative model's scouts have both signs until a challenger that needed those has lost.
  factors::Kind scouts_kind_ = factors::Kind::kSigned;
  Futile futile_;
  double negative_lead_ = 0;  // Of the last quick challenger's finds.
};

}  // namespace tidecp::cp
