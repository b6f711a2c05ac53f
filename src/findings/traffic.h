#pragma once

#include <array>
#include <map>
#include <vector>

#include "findings/findings.h"

namespace tidecp::findings {

// The traffic that all components together describe. Models of equal fit can divide it among their
// components in many ways, some of which cancel, so a component only suggests where to look and
// this says what is there. A label that is not among a component's strongest counts as zero in it.
// It borrows the model.
class Traffic {
 public:
  struct Caller {
    Key source;
    double norm = 0;             // Of its series.
    std::vector<double> levels;  // log1p of its flows in each of the model's hours.
    size_t column = 0;           // The component that adds most to its series.
  };

  explicit Traffic(const Model& model);

  // The strongest sources of one destination and port, strongest first.
  std::vector<Caller> callers(Key dst, Key port, size_t most) const;

  // The model's components with what cancels taken out. Each is refitted to the whole model by a
  // few sweeps of rank-1 ALS, which keep its hours and the labels of its lists.
  const std::vector<Component>& net_components() const { return net_components_; }

 private:
  struct Term {
    size_t column;
    double value;
  };
  using Row = std::vector<Term>;
  using Square = std::vector<std::vector<double>>;  // Over pairs of components.

  std::vector<double> dense_row(int mode, Key key) const;
  std::vector<double> overlaps(int mode, size_t column, const std::vector<Loading>& top,
                               double unlisted) const;
  Component net_component(size_t column) const;
  Caller describe(Key source, double norm, const std::vector<double>& scales) const;

  const Model& model_;
  std::array<std::map<Key, Row>, flows::kHour> rows_;
  Square hour_overlaps_;
  std::vector<Component> net_components_;
};

}  // namespace tidecp::findings
