#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bitset>

#include "findings/novelty/target.h"

namespace tidecp::patterns {

// Says which of some anchors a fibre has. For nearly all fibres that takes two tests of a bit.
// Immutable.
class AnchorIndex {
 public:
  explicit AnchorIndex(std::span<const Anchor> anchors) {
    for (uint32_t number = 0; const Anchor& it : anchors) {
      kinds_ |= 1 << static_cast<int>(it.kind);
      numbers_.try_emplace(it.digest(), number++);
      if (it.source != 0) {
        sources_.insert(it.source);
      } else {
        marks_->set(mark_of(it.kind == kNetworkPort ? it.target + 1 : it.target & kHostBits));
      }
    }
  }

  bool has_source(uint64_t source) const { return sources_.contains(source); }

  // Calls visit(number) for each of the fibre's anchors. `has_source` is the result of that call.
  void visit(uint64_t source, bool has_source, Target target, auto visit) const {
    const auto look_up = [&](std::initializer_list<Anchor::Kind> kinds) {
      for (const Anchor::Kind kind : kinds) {
        if ((kinds_ >> static_cast<int>(kind) & 1) == 0) continue;
        const auto found = numbers_.find(anchor_of(kind, source, target).digest());
        if (found != numbers_.end()) visit(found->second);
      }
    };
    if (has_source) look_up({kSourceHost, kSourcePort, kSource});
    if ((*marks_)[mark_of(target & kHostBits)]) look_up({kHostPort, kHost, kFibre});
    if ((*marks_)[mark_of(anchor_of(kNetworkPort, 0, target).target + 1)]) look_up({kNetworkPort});
  }

 private:
  using enum Anchor::Kind;
  static constexpr int kMarkBits = 18;
  using Marks = std::bitset<1 << kMarkBits>;

  static size_t mark_of(uint64_t word) {
    return (word ^ word >> 32) * 0x9e3779b97f4a7c15 >> (64 - kMarkBits);
  }

  int kinds_ = 0;  // A bit for each that it has.
  absl::flat_hash_map<uint64_t, uint32_t> numbers_;
  absl::flat_hash_set<uint64_t> sources_;
  std::unique_ptr<Marks> marks_ = std::make_unique<Marks>();
};

}  // namespace tidecp::patterns
