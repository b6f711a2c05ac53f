#include "cp/update/step.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// Rows are worked on this many at a time, so that they stay in the processor's cache.
constexpr size_t kChunkRows = 512;
constexpr size_t kPartsPerThread = 4;

void copy_rows(const Matrix& from, size_t first, size_t rows, Matrix& to) {
  if (to.rows() != rows) to.reset(rows, from.cols());
  std::copy_n(from.row(first).data(), rows * from.stride(), to.data());
}

void operator+=(Stepped& sum, const Stepped& more) {
  sum.move.previous_by_previous += more.move.previous_by_previous;
  sum.move.previous_by_step += more.move.previous_by_step;
  sum.move.step_by_step += more.move.step_by_step;
  sum.inner += more.inner;
}

}  // namespace

std::optional<Rule> rule_for(factors::Kind kind, const Summary& before, const Cache& cache,
                             int mode) {
  // Grams that may not describe the rows could send them anywhere. A refresh is on its way.
  if (!before.accounts.trusted()) return std::nullopt;
  return Rule{cache.shortfall(mode),
              {kind, hadamard(cache.grams(), mode), unit_energy(before.energy, before.nonzeros)}};
}

Stepped step_rows(const std::optional<Rule>& rule, const Matrix& mttkrp, Matrix& rows) {
  const Small zeros = Small::Zero(rows.cols(), rows.cols());
  Stepped total{{zeros, zeros, zeros}};
  const size_t chunks = tensor::divide_up(rows.rows(), kChunkRows);
  std::vector<Stepped> parts(std::min<size_t>(chunks, kPartsPerThread * thread_count()), total);
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    Matrix previous;
    Matrix of_changes;
    for (size_t chunk = part; chunk < chunks; chunk += parts.size()) {
      const size_t first = chunk * kChunkRows;
      const size_t count = std::min(kChunkRows, rows.rows() - first);
      copy_rows(rows, first, count, previous);
      copy_rows(mttkrp, first, count, of_changes);
      Matrix now = previous;
      Matrix step = of_changes;
      if (rule) {
        tensor::multiply_add(previous, rule->shortfall, step);
        rule->solver.step(step, now);
      }
      subtract(now, previous, step);
      parts[part] += {{tensor::gram(previous), tensor::cross(previous, step), tensor::gram(step)},
                      dot(of_changes, now)};
      std::copy_n(now.data(), count * rows.stride(), rows.row(first).data());
    }
  });
  for (const Stepped& part : parts) total += part;
  return total;
}

}  // namespace tidecp::cp
