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
constexpr double kFarApart = 0.99;  // In time, where any overlap lets a fold gain.
constexpr double kNoise = 0.01;

using Modes = uint8_t;  // A bit for each.
using ModeSets = std::bitset<1 << kMaxModes>;

// How terms differ, if two columns are unlike once each has its mode's bar outside the other.
struct Differences {
  Differences(const PerMode& cosines, double bar_of_time)
      : bars(cosines.size(), kUnlike), kinds(cosines[0].cols()) {
    bars.back() = bar_of_time;
    modes.setZero(kinds.size(), kinds.size());
    for (size_t mode = 0; mode < cosines.size(); ++mode)
      modes.array() +=
          (1 - cosines[mode].array().square() > bars[mode]).cast<Modes>() * (1 << mode);
    for (size_t term = 0; term < kinds.size(); ++term) {
      for (const Modes some : modes.col(term)) kinds[term].set(some);
    }
  }

  std::vector<double> bars;
  Eigen::Matrix<Modes, Eigen::Dynamic, Eigen::Dynamic> modes;  // In which each two are unlike.
  std::vector<ModeSets> kinds;  // For each term, the values in its column of `modes`.
};

// Whether a term with these new modes has only one left once a term so unlike it has joined.
bool bridges(Modes unlike, Modes news) {
  return std::popcount(unlike) > 1 && std::popcount<Modes>(news & unlike) <= 1;
}

// The differences that do so for any of these.
ModeSets bridging(const ModeSets& news) {
  ModeSets kinds;
  for (size_t modes = 0; modes < news.size(); ++modes) {
    for (size_t unlike = 0; news[modes] && unlike < kinds.size(); ++unlike) {
      if (bridges(unlike, modes)) kinds.set(unlike);
    }
  }
  return kinds;
}

// Grows a group from two terms, by those that add the fewest directions. It borrows its arguments.
class Grower {
 public:
  Grower(const PerMode& cosines, const Differences& unlike, std::span<const Eigen::Index> among)
      : cosines_(cosines),
        unlike_(unlike),
        others_(among.begin(), among.end()),
        spans_(cosines.size(), {.outside = Eigen::ArrayXd::Ones(unlike.modes.cols())}) {}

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
      modes |= spans_[mode].outside[term] > unlike_.bars[mode] ? 1 << mode : 0;
    return modes;
  }

  // A term with one new direction, or else one with two that leaves another with only one.
  std::optional<Eigen::Index> next(bool looks_ahead) const {
    std::vector<Modes> news(others_.size());
    ModeSets all_news;
    for (size_t i = 0; i < news.size(); ++i) {
      news[i] = new_modes(others_[i]);
      if (std::popcount(news[i]) <= 1) return others_[i];
      all_news.set(news[i]);
    }
    // Without this, many services on one port would each be tried with every other.
    const ModeSets useful = bridging(all_news);
    for (size_t i = 0; looks_ahead && i < news.size(); ++i) {
      if (std::popcount(news[i]) > 2 || (unlike_.kinds[others_[i]] & useful).none()) continue;
      for (size_t k = 0; k < news.size(); ++k) {
        if (bridges(unlike_.modes(others_[k], others_[i]), news[k])) return others_[i];
      }
    }
    return std::nullopt;
  }

  void add(Eigen::Index term) {
    terms_.insert(std::ranges::lower_bound(terms_, term), term);
    // What differs from a term in one mode only, a sweep gives to that term's component.
    std::erase_if(others_, [&](Eigen::Index other) {
      return other == term || std::has_single_bit(unlike_.modes(other, term));
    });
    for (size_t mode = 0; mode < spans_.size(); ++mode) {
      Span& span = spans_[mode];
      const double outside = span.outside[term];
      if (!(outside > kNoise)) continue;
      Eigen::ArrayXd axis = cosines_[mode].col(term);
      for (const Eigen::ArrayXd& earlier : span.axes) axis -= earlier[term] * earlier;
      span.outside -= span.axes.emplace_back(axis / std::sqrt(outside)).square();
      span.directions += outside > unlike_.bars[mode] ? 1 : 0;
    }
  }

  const PerMode& cosines_;
  const Differences& unlike_;
  Terms terms_;
  Terms others_;  // That may still join.
  std::vector<Span> spans_;
};

}  // namespace

PerMode cosines_of(PerMode grams) {
  for (Small& gram : grams) {
    const Eigen::VectorXd scale = inverse_norms(gram);
    gram = scale.asDiagonal() * gram * scale.asDiagonal();
  }
  return grams;
}

double worth_of(std::span<const Eigen::Index> terms, std::span<const double> worth) {
  double sum = 0;
  for (const Eigen::Index term : terms) sum += worth[term];
  return sum;
}

// A group starts with two terms that are alike in all modes but two. One partner for each two modes
// will do. But two components form a matrix that they may have split in any way, so that a third
// term is like neither. Each such pair is tried, for a group of two columns.
//
// Times that only overlap, as do those of scans that start apart, count as unlike at first and
// then as alike. Groups of the second kind lose a part in a fold, so they come last.
std::vector<Group> crossing_groups(const PerMode& cosines, std::span<const double> worth,
                                   std::span<const Eigen::Index> among, Eigen::Index rank,
                                   size_t most_columns) {
  const Differences strict(cosines, kUnlike);
  const Differences loose(cosines, kFarApart);
  std::set<Group> found;
  const auto grow = [&](const Differences& unlike) {
    for (const Eigen::Index first : among) {
      ModeSets tried;
      for (const Eigen::Index second : among) {
        const Modes modes = unlike.modes(second, first);
        if (second == first || std::popcount(modes) > 2) continue;
        if (&unlike == &loose && modes == strict.modes(second, first)) continue;
        if (tried[modes] && !(first < second && second < rank)) continue;
        Grower(cosines, unlike, among)
            .run(first, second, tried[modes] ? 2 : std::max(most_columns, 2UL), found);
        tried.set(modes);
      }
    }
  };
  grow(strict);
  const std::set<Group> tight = found;
  grow(loose);
  std::vector groups(found.begin(), found.end());
  for (Group& group : groups) group.is_loose = !tight.contains(group);
  std::ranges::stable_sort(groups, std::greater(), [&](const Group& group) {
    return std::pair(!group.is_loose, worth_of(group.terms, worth) / group.columns);
  });
  return groups;
}

}  // namespace tidecp::cp
