#include "cp/search/tangle.h"

#include "base/key.h"

namespace tidecp::cp {
namespace {

constexpr double kRideInflation = 3;

// The mean squared cosine of the columns in one mode of hosts. It is under 0.01 on the standard
// stream, and up to 0.9 on real logs.
constexpr double kCrowded = 0.1;

// So many of the components also make a crowd, if each overlaps others at both ends: by this sum of
// squared cosines, besides its nearest one, with which it may only be folded.
constexpr double kShareOfACrowd = 0.25;
constexpr double kLeastOverlap = 0.1;

// A member of a family is alike to more than this many components, itself included.
constexpr double kLeastAlike = 2.5;

// The energy of each entry of a rider's row, over that of a usual component. Less than this would
// let ALS undo the row sooner than tie the family.
constexpr double kRiderEnergy = 200;

Eigen::ArrayXXd squared_cosines(const Small& gram) {
  const Eigen::VectorXd scale = inverse_norms(gram);
  return (scale.asDiagonal() * gram * scale.asDiagonal()).array().square();
}

}  // namespace

double inflation(const PerMode& grams) {
  const Small overlap = hadamard(grams);
  return overlap.sum() > 0 ? overlap.trace() / overlap.sum() : 1;
}

bool holds_a_ride(const PerMode& grams) { return inflation(grams) > kRideInflation; }

bool is_crowded(const PerMode& grams) {
  const auto shared = [](const Small& gram) {
    const Small cosines = squared_cosines(gram);
    return cosines.sum() - cosines.trace() > kCrowded * cosines.size();
  };
  Eigen::ArrayXXd pairs = squared_cosines(grams[0].cwiseProduct(grams[1]));
  pairs.matrix().diagonal().setZero();
  const Eigen::ArrayXd overlaps = pairs.rowwise().sum() - pairs.rowwise().maxCoeff();
  return shared(grams[0]) || shared(grams[1]) ||
         (overlaps > kLeastOverlap).count() > kShareOfACrowd * overlaps.size();
}

std::optional<Ride> ride_on(const PerMode& grams, uint64_t seed) {
  const PerMode timeless(grams.begin(), grams.end() - 1);
  Eigen::Array<bool, Eigen::Dynamic, 1> family;
  int mode = 0;
  for (int differing = 0; differing < std::ssize(timeless); ++differing) {
    const Eigen::ArrayXd alike = squared_cosines(hadamard(timeless, differing)).rowwise().sum();
    if ((alike > kLeastAlike).count() <= family.count()) continue;
    family = alike > kLeastAlike;
    mode = differing;
  }
  if (!family.any()) return std::nullopt;

  const double height = std::sqrt(kRiderEnergy * hadamard(grams).diagonal().mean());
  const Eigen::VectorXd scale = height * inverse_norms(hadamard(grams, mode));
  Ride ride{mode, std::vector<double>(family.size())};
  for (Eigen::Index r = 0; r < family.size(); ++r) {
    if (family[r]) ride.row[r] = mix(mix(seed) + r) % 2 == 0 ? scale[r] : -scale[r];
  }
  return ride;
}

}  // namespace tidecp::cp
