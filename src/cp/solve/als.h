#pragma once

#include <algorithm>
#include <array>

#include "cp/algebra.h"
#include "cp/solve/core.h"
#include "cp/solve/row_solver.h"

namespace tidecp::cp {

// A model in the open, of any width. All but the rows is the same on every member. If the rows are
// those of a core, `grams` and `inner` are exactly the core's.
struct Factors {
  Shards rows;
  PerMode grams;
  double inner = 0;  // <X, M>, once swept or measured.
  // The rows outside the core. They are kept only to be published, and sweep() drops them.
  std::array<std::optional<Faint>, kMaxModes> faint;

  Eigen::Index width() const { return grams[0].cols(); }
};

enum class Restraint : uint8_t {
  kExact,  // Textbook ALS, which keeps even negligible entries: for comparison with other programs.
  kNone,   // Plain ALS, for references.
  kReadable,  // Holds back components that cancel one another: they fit, but mean nothing.
};

// From a random start, neither order of the modes finds the better optimum on all tensors. On real
// logs each beats the other by up to 6%.
enum class Order : uint8_t {
  kTimeFirst,  // The faster: two modes share a pass over the cells.
  kByNumber,   // That of textbooks and of other programs.
};
inline constexpr std::array kOrders{Order::kByNumber, Order::kTimeFirst};

// Positive columns begin alike, near the broadest patterns. Those with both signs find what tells
// the parts of such a pattern apart.
enum class Signs : uint8_t {
  kPositive,  // Entries are uniform in [0, 1).
  kBoth,      // They are centred on zero, except in time, over which most patterns last.
  kHalfZero,  // The same with zeros for the negative ones.
};

// How a sweep of every label treats the modes after the first that have faint rows, which in a flow
// tensor is that of the destinations. Solving all of those costs several times as much as the rest.
enum class Care : uint8_t {
  kCoarse,  // It finds the rows that matter to the fit.
  kFine,    // It also finds those of a pattern that has only begun to grow.
  // For rows that are published. The sums have no floor, and take in faint sources too. Of the
  // faint rows that are not rough, only those that analysts may read are solved again.
  kFinal,
};

// Exact alternating least squares on all of a team's cells. Methods are collective.
class Als {
 public:
  Als(Context context, const tensor::Cells& all);

  const Layout& layout() const { return layout_; }
  const Settings& settings() const { return settings_; }
  tensor::Values values() const { return values_; }
  bool has_faint_rows() const { return faint_ > 0; }
  double energy() const { return energy_; }
  uint64_t nonzeros() const { return nonzeros_; }
  double unit() const;
  double mean_energy() const { return energy_ / std::max<double>(nonzeros_, 1); }
  double residual_energy(const Factors& factors) const;
  double cost(const Factors& factors) const;  // That, plus a charge for cancelling.
  double fit(const Factors& factors) const;

  // Completes factors from their owners' rows.
  Factors factors(Shards rows) const;
  // The model's core. A trusted one also brings its faint rows of the modes after the first.
  Factors warm_start(const Model& model) const;
  Factors zeros(int width) const;
  // With about the tensor's energy. Rows are drawn by key, and so are the same on any team.
  Factors random(int width, uint64_t seed, Signs signs = Signs::kPositive) const;

  // Sets `inner` and `grams` in doubles, in one slow pass over the cells.
  void measure(Factors& factors) const;

  // The same, if their fit is about `fit` and that is so high that the rounding of floats would
  // show. Returns whether it is.
  bool measure_if_close(Factors& factors, double fit) const;

  // Solves the core's rows of each mode in turn, in one pass over the cells each. Returns the
  // energy gained.
  double sweep(Factors& factors, Restraint restraint = Restraint::kReadable,
               Order order = Order::kTimeFirst) const;

  // The same for only the time mode. It costs what measure() does.
  void solve_time(Factors& factors) const;

  // A sweep in the faster order that solves the row of every label against the core, a slab at a
  // time. Those that are strong are the new core. Unless it is final, a mode after the first that
  // has its faint rows already keeps them, and its core. The hosts come last, so their rows are
  // least-squares ones.
  struct Gains {
    double of_time = 0;  // That mode comes first, and rounds or a load may have left it behind.
    double of_others = 0;
  };
  Gains sweep_every_label(Factors& factors, Care care = Care::kFine) const;

  // The same for only the modes before the last two, or for mode 0 if there are three.
  void solve_every_host(Factors& factors, Care care = Care::kFine) const;

  // Does what the factors lack of a final sweep.
  void complete(Factors& factors) const;

  // Plain ALS, until the fit moves by under `tolerance` of itself, or `most` times.
  void converge(Factors& factors, int most, double tolerance,
                Order order = Order::kTimeFirst) const;

  // The same for swept factors, with momentum, which crosses the long flats of ALS several times
  // faster. It holds two more copies of the rows. Returns whether it met the tolerance.
  bool accelerate(Factors& factors, int most, double tolerance) const;

 protected:
  // From now on the cells stand for all of a tensor with these figures.
  void stand_for(double energy, uint64_t nonzeros, tensor::Values values);

 private:
  Gains solve(Factors& factors, std::span<const int> order, Restraint restraint,
              std::optional<Care> every_label = {}) const;
  tensor::Solved solve_core(Factors& factors, int mode, bool first, Restraint restraint,
                            tensor::Sweep& passes) const;
  tensor::Solved solve_every_label(Factors& factors, int mode, Care care) const;
  bool may_be_faint(int mode) const;
  double faint_below(int mode) const;
  Floor floor(const PerMode& grams, int mode, Care care) const;
  double most_charge(const Small& overlap) const;
  RowSolver solver(const PerMode& grams, int mode, Restraint restraint) const;

  Layout layout_;
  Settings settings_;
  double energy_ = 0;
  double faint_ = 0;  // The energy below which a row of mode 0 is faint.
  uint64_t nonzeros_ = 0;
  tensor::Values values_ = layout_.cells().values();
};

// The same on a team of one, for a sample of another's cells that has about their energy.
class SoloAls : public Als {
 public:
  SoloAls(Settings settings, const tensor::Cells& sample, double energy, uint64_t nonzeros,
          tensor::Values values);
  SoloAls(const Als& whole, const tensor::Cells& sample)
      : SoloAls(whole.settings(), sample, whole.energy(), whole.nonzeros(), whole.values()) {}
};

}  // namespace tidecp::cp
