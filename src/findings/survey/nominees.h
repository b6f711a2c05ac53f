#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <optional>
#include <vector>

#include "base/key.h"

namespace tidecp::findings {

// What a source may have scanned: a host, or a port of a block.
struct Aim {
  Key host;
  std::optional<uint64_t> port;

  uint64_t spot() const { return hash(host, port.value_or(0)); }
  friend auto operator<=>(const Aim&, const Aim&) = default;

  template <class H>
  friend H AbslHashValue(H state, const Aim& it) {
    return H::combine(std::move(state), it.spot());
  }
};

// Finds the aims that have most of a source's fibres, in bounded memory. It counts under hashes, so
// it misses none that meets the bar, unless there are too many.
class Nominees {
 public:
  struct Nominee {
    int rank = 0;  // A fibre of a single bin counts twice, since most of a scan's are such.
    Aim aim;

    friend auto operator<=>(const Nominee&, const Nominee&) = default;
  };

  Nominees(size_t counters, size_t threads, double bar, size_t most);

  // Threads may add at once, each under a number of its own.
  void add(size_t thread, const Aim& aim, bool has_one_bin);

  // Appends them in no order.
  void take(std::vector<Nominee>& nominees) const;

 private:
  struct alignas(2) Counter {
    uint8_t fibres = 0;
    uint8_t of_one_bin = 0;

    int rank() const { return fibres + of_one_bin; }
  };

  struct Shortlist {
    absl::flat_hash_set<Aim> aims;
    int least_rank = 0;
  };

  size_t place_of(const Aim& aim) const { return aim.spot() & (counters_.size() - 1); }
  std::vector<Nominee> best_of(const absl::flat_hash_set<Aim>& aims) const;

  double bar_;
  size_t most_;
  std::vector<std::atomic<Counter>> counters_;
  std::vector<Shortlist> by_thread_;
};

}  // namespace tidecp::findings
