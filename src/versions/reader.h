#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "factors/rows.h"
#include "flows/sites.h"
#include "net/rpc.h"
#include "versions/location.h"

namespace tidecp::versions {

class Holder;

inline constexpr size_t kMaxTop = 1000;

// One component's strongest labels, by mode.
using Top = std::vector<std::vector<factors::Strong>>;

// Whether a factor may be expected to have at most a few hundred rows on each worker.
enum class Length : uint8_t { kShort, kLong };

// A whole factor in order of label, merged from its owners a page at a time, so that memory stays
// small however long it is. Use it under the node's lock, one task at a time. Any thread may
// destroy it.
class Factor {
 public:
  virtual ~Factor() = default;

  virtual size_t size() const = 0;  // Rows in all.

  // The next rows, or none at the end. Throws as a Reader does.
  virtual factors::Table next() = 0;
};

// Reads published versions from the nodes that hold them. One on every node, for the node's life.
// Call it under the node's lock; calls wait.
//
// Each read asks the owner, and its backup as soon as the owner is in doubt. It throws kGone if
// both lack the rows and kUnavailable if they are silent, and never returns a part of an answer.
// Values are the stored floats, before any scaling of columns.
class Reader {
 public:
  Reader(net::Rpc& rpc, Holder& holder);  // `holder` is this node's.
  Reader(const Reader&) = delete;
  ~Reader();

  // See Asker::is_unreachable.
  void heed_links(std::function<bool(NodeId)> is_unreachable);

  // Nothing for a key that the version has not seen.
  using Row = std::optional<std::vector<float>>;
  Row row(const Location& location, int mode, Key key);
  std::vector<Row> rows(const Location& location, int mode, std::span<const Key> keys);

  // Every owner has answered once by the time this returns.
  std::unique_ptr<Factor> factor(const Location& location, int mode, Length length = Length::kLong,
                                 flows::Sites sites = {});

  // The `k` strongest labels of each mode, at most kMaxTop, in one column or in every column.
  // Zeros are never listed. Throws kNotFound for a column that the version lacks.
  Top top(const Location& location, size_t component, size_t k);
  std::vector<Top> tops(const Location& location, size_t k);

  // The rows, of every mode, that `owner` staged in `ranges`.
  factors::Rows fetch(const Location& location, NodeId owner, std::span<const Range> ranges);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidecp::versions
