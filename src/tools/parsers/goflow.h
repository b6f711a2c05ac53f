#pragma once

#include "tools/parsers/format.h"

namespace tidecp::parsers {

// Reads the protobuf of goflow2 1.x and 2.x, and gives the rows that its JSON would give. Borrows
// its options.
class Goflow {
 public:
  explicit Goflow(const Options& options);

  // Fills the empty `rows` from one bare flow, or from flows that each have their length in front.
  // Returns false if the bytes are neither.
  bool parse(std::string_view bytes, std::vector<Row>& rows) const;

 private:
  void parse_framed(std::string_view bytes, std::vector<Row>& rows) const;
  bool parse_bare(std::string_view bytes, std::vector<Row>& rows) const;

  const Options& options_;
  const Columns columns_;
};

}  // namespace tidecp::parsers
