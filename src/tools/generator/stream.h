#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tensor/entries/entries.h"
#include "tools/generator/script.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

// When every stream begins: 2026-01-01T00:00:00Z.
inline constexpr uint64_t kStartSeconds = 1'767'225'600;

// The time bins from `first` until `end`, counted from the stream's start.
struct Bins {
  uint64_t first = 0;
  uint64_t end = ~uint64_t{0};

  bool contains(uint64_t bin) const { return first <= bin && bin < end; }
};

// A stream of flows in which each batch is a function of the spec and the batch's number, so that
// batches can be made in any order, on any machine. Immutable, cheap to copy and thread-safe.
class Stream {
 public:
  // Throws kInvalid if the spec is out of range.
  explicit Stream(const Spec& spec);

  const Spec& spec() const { return spec_; }
  const std::vector<Campaign>& campaigns() const { return script_->campaigns(); }
  uint64_t batches() const { return batches_holding(spec_.entries); }

  // How many batches it takes to hold the first `entries` entries, and the reverse.
  uint64_t batches_holding(uint64_t entries) const;
  uint64_t entries_before(uint64_t batch) const;

  // The batch that starts at this entry, or batches() for the end. Throws kInvalid if none does.
  uint64_t batch_at(uint64_t entry) const;

  // Keys are those of flows::Schema(): src, dst, port and the start of the time bin.
  tensor::Entries batch(uint64_t number) const;

  // The entries of these batches that lie in `bins` and hit one cell in `one_in`. Every call picks
  // the same cells, so their counts add up exactly. The other entries are not made, which is many
  // times faster.
  tensor::Entries sample(uint64_t first_batch, uint64_t end_batch, uint64_t one_in,
                         Bins bins = {}) const;

  // The digest of the entries of these batches that lie in `bins`. It makes them, on all threads.
  uint64_t digest(uint64_t first_batch, uint64_t end_batch, Bins bins) const;

  // The exact number of distinct cells of `bins` in the batches before this one. It makes none of
  // them.
  uint64_t cells_before(uint64_t batch, Bins bins = {}) const;

  // The batch with the campaign's first entry, if it has any.
  std::optional<uint64_t> first_batch(const Campaign& campaign) const;

 private:
  struct Plan;
  class Plans;

  Spec spec_;
  std::shared_ptr<const Script> script_;
  std::shared_ptr<Plans> plans_;
};

}  // namespace tidecp::generator
