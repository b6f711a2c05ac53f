#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

namespace tidecp::intake {

// A new label costs many times what an entry does, and most labels of a batch are not new. The node
// that takes the batch does not have the dictionaries, so it remembers a sample of the labels that
// it has seen admitted. It errs towards calling a label new.
class KnownLabels {
 public:
  // Senders must not be able to tell which labels are in the sample.
  explicit KnownLabels(uint64_t secret) : multiplier_(secret | 1) {}

  // Any thread may call this one. The other methods need the node's lock.
  bool samples(uint64_t label_hash) const { return label_hash * multiplier_ < UINT64_MAX / kOneIn; }

  // The share of a batch's sample that has been admitted with a time of `window_start` or later.
  double known_share(std::span<const uint64_t> sample, uint64_t window_start) const;

  void note_admitted(std::span<const uint64_t> sample, uint64_t time);

 private:
  static constexpr uint64_t kOneIn = 64;

  const uint64_t multiplier_;
  absl::flat_hash_map<uint64_t, uint64_t> last_time_;  // By the label's hash.
};

}  // namespace tidecp::intake
