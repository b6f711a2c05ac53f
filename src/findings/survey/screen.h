#pragma once

#include "findings/survey/outline.h"

namespace tidecp::findings {

// What a source that lies in a narrow slice shows.
struct Screened {
  Key source;
  tensor::Index index = 0;
  uint64_t cells = 0;
  bool may_scan = false;  // No scanner is cleared.
  Leads leads;
};

// Tells which sources of narrow slices are worth reading again. It borrows the reader.
class Screen {
 public:
  using Visitor = absl::FunctionRef<void(Screened&)>;

  Screen(const FibreReader& reader, bool has_sites) : outliner_(reader, has_sites) {}

  // A source's bundles follow each other. Both call the visitor with the last source, if that is
  // complete and may scan or has leads. That of a whole bundle is complete at once.
  void add(const Bundle& bundle, std::span<const Neighbourhood> near, Visitor visitor);
  void finish(Visitor visitor);

 private:
  void count_blocks(const Bundle& bundle, std::span<const Neighbourhood> near);

  Outliner outliner_;
  Screened open_;  // These are of the last source.
  Outliner::Draft draft_;
  uint64_t widest_ = 0;          // No host has more fibres.
  std::vector<uint8_t> blocks_;  // Light fibres, by a hash of their block and port.
};

}  // namespace tidecp::findings
