#include "cluster/ledger/imprint_book.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void ImprintBook::apply(const Entry& entry, const Imprint& imprint) {
  if (imprint.attempt != entry.state.work.attempt) return;
  const Published* latest = entry.state.latest();
  std::erase_if(by_digest, [&](const auto& kept) {
    return latest == nullptr || kept.first != latest->figures.cell_digest;
  });
  by_digest[imprint.cell_digest] = imprint.sum;
}

std::optional<double> ImprintBook::find(uint64_t cell_digest) const {
  const auto found = by_digest.find(cell_digest);
  return found == by_digest.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tidecp::ledger
