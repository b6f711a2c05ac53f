#include "findings/patterns/factor.h"

#include <algorithm>
#include <cmath>

namespace tidecp::patterns {
namespace {

// The cutoff that leaves kMostLabels of these, which are distinct.
template <class Loadings>
uint64_t cutoff_for(const Loadings& loadings) {
  if (loadings.size() <= Factor::kMostLabels) return Factor::kNoCutoff;
  std::vector<uint64_t> hashes;
  hashes.reserve(loadings.size());
  for (const auto& [label, weight] : loadings) hashes.push_back(hash(label));
  std::ranges::nth_element(hashes, hashes.begin() + Factor::kMostLabels);
  return hashes[Factor::kMostLabels];
}

// Calls visit(label, weight in one, weight in other) for the labels that both would have kept.
void visit_both(const Factor& one, const Factor& other, auto visit) {
  const uint64_t cutoff = std::min(one.cutoff, other.cutoff);
  auto a = one.loadings.begin();
  auto b = other.loadings.begin();
  while (a != one.loadings.end() || b != other.loadings.end()) {
    const bool is_first =
        b == other.loadings.end() || (a != one.loadings.end() && a->label < b->label);
    const Key label = is_first ? a->label : b->label;
    const uint64_t first = a != one.loadings.end() && a->label == label ? a++->weight : 0;
    const uint64_t second = b != other.loadings.end() && b->label == label ? b++->weight : 0;
    if (hash(label) < cutoff) visit(label, first, second);
  }
}

}  // namespace

double Factor::label_count() const {
  const auto size = static_cast<double>(loadings.size());
  return is_sample() ? std::max(size + 1, size / std::ldexp(cutoff + 1.0, -64)) : size;
}

std::optional<Key> Factor::dominant() const {
  if (is_sample()) return std::nullopt;
  uint64_t total = 0;
  for (const Loading& it : loadings) total += it.weight;
  for (const Loading& it : loadings) {
    if (2 * it.weight > total) return it.label;
  }
  return std::nullopt;
}

void Factor::add(const Factor& other) {
  if (other.loadings.empty()) return;
  span = loadings.empty() ? other.span
                          : flows::KeyRange{std::min(span.first, other.span.first),
                                            std::max(span.last, other.span.last)};
  std::vector<Loading> sum;
  visit_both(*this, other,
             [&](Key label, uint64_t a, uint64_t b) { sum.push_back({label, a + b}); });
  cutoff = std::min({cutoff, other.cutoff, cutoff_for(sum)});
  std::erase_if(sum, [&](const Loading& it) { return hash(it.label) >= cutoff; });
  sum.shrink_to_fit();
  loadings = std::move(sum);
}

double likeness(const Factor& one, const Factor& other) {
  if (one.span.last < other.span.first || other.span.last < one.span.first) return 0;
  double first = 0;
  double second = 0;
  visit_both(one, other, [&](Key /*label*/, uint64_t a, uint64_t b) {
    first += static_cast<double>(a);
    second += static_cast<double>(b);
  });
  if (first == 0 || second == 0) return 0;
  double shared = 0;
  visit_both(one, other, [&](Key /*label*/, uint64_t a, uint64_t b) {
    shared += std::min(static_cast<double>(a) / first, static_cast<double>(b) / second);
  });
  return shared / (2 - shared);
}

void FactorBuilder::flush() {
  const Key label = last_.label;
  const uint64_t weight = std::exchange(last_.weight, 0);
  if (weight == 0) return;
  if (weights_.empty()) factor_.span = {label, label};
  factor_.span = {std::min(factor_.span.first, label), std::max(factor_.span.last, label)};
  if (factor_.is_sample() && hash(label) >= factor_.cutoff) return;
  weights_[label] += weight;
  if (weights_.size() < kMostHeld) return;
  factor_.cutoff = cutoff_for(weights_);
  absl::erase_if(weights_, [&](const auto& it) { return hash(it.first) >= factor_.cutoff; });
}

Factor FactorBuilder::finish() {
  flush();
  factor_.cutoff = std::min(factor_.cutoff, cutoff_for(weights_));
  for (const auto& [label, weight] : weights_) {
    if (hash(label) < factor_.cutoff) factor_.loadings.push_back({label, weight});
  }
  std::ranges::sort(factor_.loadings, {}, &Loading::label);
  return std::move(factor_);
}

}  // namespace tidecp::patterns
