#include "query/sum.h"

#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>

namespace tidecp::query {
namespace {

constexpr double kHuge = 0x1p900;
constexpr double kHugeUnit = 0x1p200;

// It holds every sum of doubles exactly.
using Wide = boost::multiprecision::number<
    boost::multiprecision::cpp_bin_float<2240, boost::multiprecision::digit_base_2>>;

void grow(std::vector<double>& expansion, double term) {
  size_t kept = 0;
  for (double part : expansion) {
    if (std::abs(term) < std::abs(part)) std::swap(term, part);
    const double sum = term + part;
    const double lost = part - (sum - term);
    if (lost != 0) expansion[kept++] = lost;
    term = sum;
  }
  expansion.resize(kept);
  expansion.push_back(term);
}

}  // namespace

void Sum::spill(double term) {
  if (!rest_) rest_ = std::make_unique<Rest>();
  const bool is_huge = std::abs(term) >= kHuge;
  grow((*rest_)[is_huge ? 1 : 0], is_huge ? term / kHugeUnit : term);
}

void Sum::add(const Sum& other) {
  add(other.head_);
  if (!other.rest_) return;
  if (!rest_) rest_ = std::make_unique<Rest>();
  for (size_t i = 0; i < rest_->size(); ++i) {
    for (const double part : (*other.rest_)[i]) grow((*rest_)[i], part);
  }
}

double Sum::value() const {
  if (!rest_) return head_;
  Wide sum = head_;
  for (const double part : (*rest_)[0]) sum += part;
  for (const double part : (*rest_)[1]) sum += Wide(part) * kHugeUnit;
  constexpr double kLargest = std::numeric_limits<double>::max();
  return std::clamp(sum.convert_to<double>(), -kLargest, kLargest);
}

// Nearly every sum is a small whole number, which takes a byte or two. Zero stands for any other.
void Sum::write(wire::Writer& writer) const {
  const bool is_whole = !rest_ && head_ >= 1 && head_ < 0x1p53 && head_ == std::floor(head_);
  writer.put(is_whole ? static_cast<uint64_t>(head_) : 0);
  if (!is_whole) writer.put(std::pair(head_, rest_ ? std::optional(*rest_) : std::nullopt));
}

Sum Sum::read(wire::Reader& reader) {
  Sum sum;
  sum.head_ = static_cast<double>(reader.get<uint64_t>());
  if (sum.head_ != 0) return sum;
  sum.head_ = reader.get<double>();
  if (auto rest = reader.get<std::optional<Rest>>()) {
    sum.rest_ = std::make_unique<Rest>(*std::move(rest));
  }
  return sum;
}

}  // namespace tidecp::query
