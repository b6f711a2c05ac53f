#include "cp/search/groups.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <optional>
#include <set>

#include "base/types.h"

namespace tidecp::cp {
namespace {

// Shares of a column's squared norm that lie outside another column, or outside a span.
constexpr double kUnlike = 0.25;
constexpr double kNoise = 0.01;

using Modes = uint8_t;  // A bit for each.
using Differences = Eigen::Matrix<Modes, Eigen::Dynamic, Eigen::Dynamic>;

// For each two terms, the modes in which they are unlike.
Differences differences(const PerMode& cosines) {
  Differences all = Differences::Zero(cosines[0].rows(), cosines[0].cols());
  for (size_t mode = 0; mode < cosines.size(); ++mode)
    all.array() += (1 - cosines[mode].array().square() > kUnlike).cast<Modes>() * (1 << mode);
  return all;
}

// Grows a group from two terms, by those that add the fewest directions. It borrows its arguments.
class Grower {
 public:
  Grower(const PerMode& cosines, const Differences& unlike, std::span<const Eigen::Index> among)
      : cosines_(cosines),
        unlike_(unlike),
        others_(among.begin(), among.end()),
        spans_(cosines.size(), {.outside = Eigen::ArrayXd::Ones(unlike.cols())}) {}

  // Adds to `groups` each stage that has more terms for a column than those before it.
  void run(Eigen::Index first, Eigen::Index second, size_t most_columns,
           std::set<Group>& groups) && {
    add(first);
    add(second);
    for (double densest = 1; const auto term = next(columns() < most_columns);) {
      add(*term);
      if (columns() > most_columns || terms_.size() > spans_.size() * most_columns) return;
      const double density = static_cast<double>(terms_.size()) / columns();
      if (density > densest) groups.insert({terms_, columns()});
      densest = std::max(densest, density);
    }
  }

 private:
  // Of the group's columns in one mode.
  struct Span {
    std::vector<Eigen::ArrayXd> axes;  // Orthonormal. Each has its product with every term.
    Eigen::ArrayXd outside;            // For every term.
    size_t directions = 0;             // The axes that some column brought much of.
  };

  size_t columns() const {
    size_t most = 2;
    for (const Span& span : spans_) most = std::max(most, span.directions);
    return most;
  }

  Modes new_modes(Eigen::Index term) const {
    Modes modes = 0;
    for (size_t mode = 0; mode < spans_.size(); ++mode)
      modes |= spans_[mode].outside[term] > kUnlike ? 1 << mode : 0;
    return modes;
  }

  // A term with one new direction, or else one with two that leaves another with only one.
  std::optional<Eigen::Index> next(bool looks_ahead) const {
    std::vector<Modes> news(others_.size());
    for (size_t i = 0; i < news.size(); ++i) {
      news[i] = new_modes(others_[i]);
      if (std::popcount(news[i]) <= 1) return others_[i];
    }
    for (size_t i = 0; looks_ahead && i < news.size(); ++i) {
      if (std::popcount(news[i]) > 2) continue;
      for (size_t k = 0; k < news.size(); ++k) {
        const Modes unlike = unlike_(others_[k], others_[i]);
        if (std::popcount(unlike) > 1 && std::popcount<Modes>(news[k] & unlike) <= 1)
          return others_[i];
      }
    }
    return std::nullopt;
  }

  void add(Eigen::Index term) {
    terms_.insert(std::ranges::lower_bound(terms_, term), term);
    // What differs from a term in one mode only, a sweep gives to that term's component.
    std::erase_if(others_, [&](Eigen::Index other) {
      return other == term || std::has_single_bit(unlike_(other, term));
    });
    for (size_t mode = 0; mode < spans_.size(); ++mode) {
      Span& span = spans_[mode];
      const double outside = span.outside[term];
      if (!(outside > kNoise)) continue;
      Eigen::ArrayXd axis = cosines_[mode].col(term);
      for (const Eigen::ArrayXd& earlier : span.axes) axis -= earlier[term] * earlier;
      span.outside -= span.axes.emplace_back(axis / std::sqrt(outside)).square();
      span.directions += outside > kUnlike ? 1 : 0;
    }
  }

  const PerMode& cosines_;
  const Differences& unlike_;
  Terms terms_;
  Terms others_;  // That may still join.
  std::vector<Span> spans_;
};

}  // namespace

PerMode cosines_of(const PerMode& grams) {
  PerMode cosines;
  for (const Small& gram : grams) {
    const Eigen::VectorXd scale = inverse_norms(gram);
    cosines.emplace_back(scale.asDiagonal() * gram * scale.asDiagonal());
  }
  return cosines;
}

double worth_of(std::span<const Eigen::Index> terms, std::span<const double> worth) {
  double sum = 0;
  for (const Eigen::Index term : terms) sum += worth[term];
  return sum;
}

// A group starts with two terms that are alike in all modes but two. One partner for each two modes
// will do. But two components form a matrix that they may have split in any way, so that a third
// term is like neither. Each such pair is tried, for a group of two columns.
std::vector<Group> crossing_groups(const PerMode& cosines, std::span<const double> worth,
                                   std::span<const Eigen::Index> among, Eigen::Index rank,
                                   size_t most_columns) {
  const Differences unlike = differences(cosines);
  std::set<Group> found;
  for (const Eigen::Index first : among) {
    std::bitset<1 << kMaxModes> tried;
    for (const Eigen::Index second : among) {
      const Modes modes = unlike(second, first);
      if (second == first || std::popcount(modes) > 2) continue;
      if (tried[modes] && !(first < second && second < rank)) continue;
      Grower(cosines, unlike, among)
          .run(first, second, tried[modes] ? 2 : std::max(most_columns, 2UL), found);
      tried.set(modes);
    }
  }
  std::vector groups(found.begin(), found.end());
  std::ranges::stable_sort(groups, std::greater(), [&](const Group& group) {
    return worth_of(group.terms, worth) / group.columns;
  });
  return groups;
}

}  // namespace tidecp::cp
