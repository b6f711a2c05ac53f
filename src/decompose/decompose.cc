#include "decompose/decompose.h"

#include <numeric>

#include "decompose/fit.h"
#include "query/boxes.h"
#include "tensor/run.h"

namespace tidecp::decompose {
namespace {

using query::Box;
using tensor::Entries;
using Shares = decltype(Component::boxes);
using Cell = std::array<Key, kMaxModes>;

// Two boxes whose cells have a cosine of c gain 1 - c from a second component. So they share one
// from a cosine of about 0.4. Scans of random halves of a network are at the edge of that.
constexpr double kLeastGain = 0.6;    // Of one box's energy.
constexpr double kLeastShare = 0.2;   // Of a box's energy, for a component to list it.
constexpr double kNegligible = 1e-6;  // Of all energy, where there are no boxes.

// The solver, for a team of one.
struct Solo {
  Solo(const tensor::Cells& cells, int rank)
      : als({team,
             placement,
             {.modes = cells.modes(), .rank = rank, .factors = factors::Kind::kNonnegative}},
            cells) {}

  SoloTeam team;
  partition::Placement placement;
  cp::Als als;
};

// A search holds a few copies of the factors, which its scouts widen.
size_t bytes_needed(const tensor::Cells& cells, int rank) {
  return cells.label_count() * 14 * (rank + 32) + cells.pieces() * 32;
}

void scale(std::span<double> values, double divisor) {
  for (double& value : values) value /= divisor;
}

// A cell of several boxes takes the scale of the one with the least energy.
void equalize(std::span<const Box> boxes, Entries& cells) {
  const query::BoxIndex index(boxes);
  const auto for_each_box = [&](size_t i, auto visit) {
    Cell cell;
    for (int mode = 0; mode < cells.modes(); ++mode) cell[mode] = cells.keys[mode][i];
    index.for_each_holding(std::span(cell).first(cells.modes()), visit);
  };
  std::vector<double> energies(boxes.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    for_each_box(i, [&](uint32_t box) { energies[box] += cells.counts[i] * cells.counts[i]; });
  }
  for (size_t i = 0; i < cells.size(); ++i) {
    double least = HUGE_VAL;
    for_each_box(i, [&](uint32_t box) { least = std::min(least, energies[box]); });
    cells.counts[i] = least > 0 ? cells.counts[i] / std::sqrt(least) : 0;
  }
}

// Turns counts into values whose mean square is 1, which suits floats. Returns their unit.
double to_values(Entries& cells, const std::optional<std::vector<Box>>& boxes,
                 tensor::Values values) {
  std::vector<double>& all = cells.counts;
  double largest = 0;
  for (double& count : all) {
    if (values != tensor::Values::kCount) count = tensor::value_of(values, count);
    largest = std::max(largest, std::abs(count));
  }
  scale(all, largest);
  if (boxes) equalize(*boxes, cells);
  const double mean =
      std::sqrt(std::inner_product(all.begin(), all.end(), all.begin(), 0.0) / all.size());
  scale(all, mean);
  return boxes ? mean : mean * largest;
}

// The tensor without its last mode, in which each value is the norm of a fibre.
tensor::Cells fibres_of(const Entries& cells) {
  Entries squares = cells;
  squares.keys.pop_back();
  for (double& value : squares.counts) value = value == 0 ? 0 : std::max(value * value, 1e-30);
  Entries norms = tensor::Cells::of(std::exchange(squares, {}), tensor::Values::kCount).entries();
  for (double& value : norms.counts) value = std::sqrt(value);
  return tensor::Cells::of(norms, tensor::Values::kCount);
}

Component describe(const cp::Als& als, const cp::Factors& factors, Eigen::Index column,
                   size_t top) {
  Component component{.weight = 1};
  for (int mode = 0; mode < als.layout().modes(); ++mode) {
    const double norm = std::sqrt(factors.grams[mode](column, column));
    component.weight *= norm;
    auto& entries = component.top.emplace_back();
    for (size_t row = 0; const Key key : als.layout().keys(mode)) {
      const float value = factors.rows.own[mode](row++, column);
      if (value > 0) entries.emplace_back(key, value / norm);
    }
    const auto end = entries.begin() + std::min(top, entries.size());
    std::ranges::partial_sort(entries, end, {},
                              [](auto it) { return std::pair(-it.second, it.first); });
    entries = std::vector(entries.begin(), end);
  }
  return component;
}

// A component's share of a box is <X_box, M_component> / |X_box|^2.
std::vector<Shares> attribute(std::span<const Box> boxes, const cp::Als& als,
                              const cp::Factors& factors) {
  std::vector<Shares> components(factors.width());
  const tensor::Cells& cells = als.layout().cells();
  const query::BoxIndex index(boxes);
  Eigen::ArrayXXd inner = Eigen::ArrayXXd::Zero(components.size(), boxes.size());
  std::vector<double> energies(boxes.size());
  Eigen::ArrayXf terms(components.size());
  const auto add = [&](const tensor::Piece& piece) {
    Cell cell;
    terms = static_cast<float>(piece.after);
    for (int mode = 0; mode < cells.modes(); ++mode) {
      cell[mode] = cells.labels(mode)[piece.cell[mode]];
      terms *=
          Eigen::ArrayXf::Map(factors.rows.own[mode].row(piece.cell[mode]).data(), terms.size());
    }
    index.for_each_holding(std::span(cell).first(cells.modes()), [&](uint32_t box) {
      inner.col(box) += terms.cast<double>();
      energies[box] += piece.after * piece.after;
    });
  };
  for (const tensor::RunPointer& run : cells.runs()) run->for_each(add);
  for (size_t column = 0; column < components.size(); ++column) {
    Shares& listed = components[column];
    for (uint32_t box = 0; box < boxes.size(); ++box) {
      const double share = energies[box] > 0 ? inner(column, box) / energies[box] : 0;
      if (share >= kLeastShare) listed.emplace_back(box, share);
    }
    std::ranges::stable_sort(listed, std::greater(), [](auto it) { return it.second; });
  }
  return components;
}

// Scanners that take turns share no time, so no component with times could explain two of them.
// The components are therefore found without times, and only then given theirs.
cp::Factors fit_campaigns(cp::Als& als, const tensor::Cells& fibres, std::vector<Box> boxes,
                          double unit, std::vector<Shares>& shares, query::Effort& effort) {
  Solo timeless(fibres, als.settings().rank);
  const double one_box = 1 / (unit * unit);
  cp::Factors factors = fit(timeless.als, {kLeastGain * one_box, kLeastShare * one_box}, effort);
  for (Box& box : boxes) box.pop_back();
  effort.step([&] {
    shares = attribute(boxes, timeless.als, factors);
    factors = with_times(als, timeless.als.layout(), factors);
  });
  return factors;
}

}  // namespace

Model decompose(Entries cells, const std::optional<std::vector<Box>>& boxes, const Request& request,
                query::Memory& memory, query::Effort& effort) {
  Model model{.nonzeros = cells.size()};
  if (cells.empty()) return model;
  double unit = 1;
  tensor::Cells tensor;
  tensor::Cells fibres;
  effort.step([&] {
    unit = to_values(cells, boxes, request.values);
    if (boxes) fibres = fibres_of(cells);
    tensor = tensor::Cells::of(std::exchange(cells, {}), tensor::Values::kCount);
  });
  const size_t bytes = bytes_needed(tensor, request.rank);
  if (bytes > effort.policy().memory_bytes) {
    throw Error(Code::kTooLarge,
                "these cells have {} labels, which need {} MB at rank {}, and a node has {} MB for "
                "that: narrow the query, or lower the rank",
                tensor.label_count(), bytes >> 20, request.rank,
                effort.policy().memory_bytes >> 20);
  }
  query::Memory::Lease lease(memory);
  lease.resize(bytes);

  Solo whole(tensor, request.rank);
  std::vector<Shares> shares;
  const double negligible = kNegligible * whole.als.energy();
  const cp::Factors factors = boxes ? fit_campaigns(whole.als, fibres, *boxes, unit, shares, effort)
                                    : fit(whole.als, {negligible, negligible}, effort);
  model.fit = whole.als.fit(factors);
  shares.resize(factors.width());
  effort.step([&] {
    for (Eigen::Index column = 0; column < factors.width(); ++column) {
      Component& component =
          model.components.emplace_back(describe(whole.als, factors, column, request.top));
      component.weight *= unit;
      component.boxes = std::move(shares[column]);
    }
  });
  std::erase_if(model.components, [](const Component& it) { return it.weight == 0; });
  std::ranges::stable_sort(model.components, std::greater(), &Component::weight);
  return model;
}

}  // namespace tidecp::decompose
