#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <random>

#include "cp/gate.h"
#include "tools/study/replay.h"

namespace tidecp::cp {

inline constexpr int kTime = 3;

// The tests of whole scenes run twice, once for each kind of factors. See CMakeLists.txt.
inline factors::Kind tested_kind() {
  const char* name = std::getenv("TIDECP_TEST_FACTORS");
  return name != nullptr ? factors::kind_named(name) : factors::Kind::kSigned;
}

// A replay with that kind.
class Replay : public study::Replay {
 public:
  explicit Replay(study::Setup setup) : study::Replay(of_tested_kind(setup)) {}

 private:
  static study::Setup of_tested_kind(study::Setup setup) {
    setup.settings.factors = tested_kind();
    return setup;
  }
};

inline Key key(uint64_t number) { return {0, number}; }

// One hour of a rank-1 pattern, whose labels start at 100 x `pattern`.
inline tensor::Entries block(uint64_t pattern, uint64_t hour, double level = 1) {
  tensor::Entries entries(4);
  const uint64_t base = 100 * pattern;
  for (uint64_t src = 0; src < 12; ++src) {
    for (uint64_t dst = 0; dst < 3; ++dst) {
      entries.append({key(base + src), key(base + dst), key(pattern % 2), key(hour)},
                     level * (1 + src % 3) * (1 + dst));
    }
  }
  return entries;
}

inline tensor::Entries noise(size_t cells, uint64_t hour, uint64_t hosts, uint64_t seed) {
  std::mt19937_64 random(seed);
  tensor::Entries entries(4);
  for (size_t i = 0; i < cells; ++i) {
    entries.append(
        {key(random() % hosts), key(random() % hosts), key(random() % (hosts / 20)), key(hour)}, 1);
  }
  return entries;
}

// Three patterns, and noise that overlaps them.
inline tensor::Entries ordinary_hour(uint64_t hour) {
  tensor::Entries entries = noise(150, hour, 300, hour);
  for (int pattern = 0; pattern < 3; ++pattern) entries.append(block(pattern, hour));
  return entries;
}

inline study::Setup setup(int rank, size_t members = 1) {
  return {.settings = {.rank = rank, .effort = 0.05},
          .values = tensor::Values::kCount,
          .members = members};
}

inline void refresh_now(study::Replay& replay) {
  replay.start_refresh();
  replay.finish_refresh();
}

inline Verification measure(study::Replay& replay) {
  return replay.verify({.random_starts = 0, .most_sweeps = 0, .contests = 0});
}

inline std::vector<ComponentId> live_ids(const Summary& summary) {
  std::vector<ComponentId> ids;
  for (const Component& component : describe(summary).components) {
    if (component.id != kNoComponent) ids.push_back(component.id);
  }
  return ids;
}

inline double predicted(const study::Replay& replay, const std::vector<Key>& cell) {
  const factors::Rows rows = replay.rows();
  const Description description = describe(replay.summary());
  double sum = 0;
  for (size_t r = 0; r < rows.width(); ++r) {
    const Component& component = description.components[r];
    double product = component.weight;
    for (int mode = 0; mode < rows.modes(); ++mode)
      product *= rows.find(mode, cell[mode]).value()[r] * component.scales[mode];
    sum += product;
  }
  return sum;
}

}  // namespace tidecp::cp
