#include "engine/model/label_census.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidecp::engine {
namespace {

constexpr int kRegisterBits = 11;
constexpr size_t kRegisters = size_t{1} << kRegisterBits;
constexpr double kMargin = 1.1;  // Over four of the sketch's standard errors.

Bytes merge(Bytes one, const Bytes& other) {
  if (other.size() != one.size()) throw Error(Code::kCorrupt, "a sketch has the wrong size");
  std::ranges::transform(one, other, one.begin(), std::ranges::max);
  return one;
}

double estimate(BytesView registers) {
  constexpr double kSize = kRegisters;
  double sum = 0;
  for (const char rank : registers) sum += std::ldexp(1, -rank);
  const double count = 0.7213 / (1 + 1.079 / kSize) * kSize * kSize / sum;
  const double unset = std::ranges::count(registers, '\0');
  return count < 2.5 * kSize && unset > 0 ? kSize * std::log(kSize / unset) : count;
}

}  // namespace

bool LabelCensus::Marks::precede(std::span<const tensor::Labels> labels) const {
  return std::ranges::equal(labels, by_mode, &tensor::Labels::extends);
}

uint64_t LabelCensus::take(Team& team, std::span<const tensor::Labels> labels) {
  if (!sketched_.precede(labels)) {
    registers_.assign(kRegisters, '\0');
    sketched_.by_mode.assign(labels.size(), {});
  }
  for (size_t mode = 0; mode < labels.size(); ++mode) {
    for (size_t i = sketched_.by_mode[mode].size; i < labels[mode].size(); ++i) {
      const uint64_t bits = mix(hash(labels[mode][i], mode));
      char& rank = registers_[bits % kRegisters];
      rank = std::max<char>(rank, 1 + std::countl_zero(bits));
    }
    sketched_.by_mode[mode] = labels[mode].mark();
  }
  const Bytes all = team.reduce(registers_, merge);
  return team.is_root() ? std::llround(estimate(all)) : 0;
}

void LabelCensus::announce(uint64_t count) {
  count_ = count;
  announced_ = sketched_;
}

std::optional<uint64_t> LabelCensus::most_rows(std::span<const tensor::Labels> labels,
                                               double share) const {
  if (!announced_.precede(labels)) return std::nullopt;
  uint64_t rows = std::ceil(kMargin * share * count_);
  for (size_t mode = 0; mode < labels.size(); ++mode)
    rows += labels[mode].size() - announced_.by_mode[mode].size;
  return rows;
}

}  // namespace tidecp::engine
