#include "cp/solve/sums.h"

#include <algorithm>

namespace tidecp::cp {
namespace {

// Components that share no labels make most entries zero, and many matrices are symmetric. So each
// goes as a flag for symmetry and then, for eight entries at a time, a mask and the nonzero ones.
template <class Visit>
void for_each_group(const Small& part, bool symmetric, Visit visit) {
  for (Eigen::Index col = 0; col < part.cols(); ++col) {
    const Eigen::Index end = symmetric ? col + 1 : part.rows();
    for (Eigen::Index row = 0; row < end; row += 8) visit(row, std::min(row + 8, end), col);
  }
}

Bytes packed(const std::vector<Small*>& parts) {
  wire::Writer writer;
  for (const Small* part : parts) {
    const bool symmetric = part->rows() == part->cols() && *part == part->transpose();
    writer.put(symmetric);
    for_each_group(*part, symmetric, [&](auto first, auto end, auto col) {
      uint8_t mask = 0;
      for (auto row = first; row < end; ++row) mask |= ((*part)(row, col) != 0) << (row - first);
      writer.raw(&mask, 1);
      for (auto row = first; row < end; ++row) {
        if ((*part)(row, col) != 0) writer.put((*part)(row, col));
      }
    });
  }
  return writer.take();
}

void add_packed(BytesView bytes, const std::vector<Small*>& parts) {
  wire::Reader reader(bytes);
  for (Small* part : parts) {
    const bool symmetric = reader.get<bool>() && part->rows() == part->cols();
    for_each_group(*part, symmetric, [&](auto first, auto end, auto col) {
      const auto mask = static_cast<uint8_t>(reader.raw(1)[0]);
      for (auto row = first; row < end; ++row) {
        if ((mask >> (row - first) & 1) == 0) continue;
        const auto value = reader.get<double>();
        (*part)(row, col) += value;
        if (symmetric && row != col) (*part)(col, row) += value;
      }
    });
  }
}

}  // namespace

void sum_over(Team& team, const std::vector<Small*>& parts) {
  if (team.size() == 1) return;
  const auto add = [&](Bytes earlier, Bytes later) {
    for (Small* part : parts) part->setZero();
    add_packed(earlier, parts);
    add_packed(later, parts);
    return packed(parts);
  };
  const Bytes total = team.broadcast(team.reduce(packed(parts), add));
  for (Small* part : parts) part->setZero();
  add_packed(total, parts);
}

}  // namespace tidecp::cp
