#pragma once

// What routes can read of one published version.

#include <absl/functional/function_ref.h>

#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "base/types.h"
#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/version.h"
#include "findings/book/book.h"
#include "findings/patterns/list.h"
#include "flows/notation.h"

namespace tidecp::serve {

using ledger::Coverage;
using ledger::Retired;

struct Component {
  uint64_t id = 0;
  double weight = 0;
  Version born = 0;
};

// The same on every node.
struct VersionInfo {
  Version version = 0;
  std::vector<Component> components;
  std::vector<Retired> retired;  // The most recent few hundred, oldest first.
  uint64_t batches = 0;          // How many it covers.
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;  // Of the stored cells, as tensor::Entries::digest() defines it.
  double fit = 0;
  bool fit_is_exact = false;
  std::optional<Key> window_start;   // With retention, the oldest time label that is modelled,
  std::optional<Key> history_start;  // and the oldest that is stored.
  std::optional<Key> complete_from;  // Retention has never left out a row from this time on.
};

struct Staleness {
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  double seconds = 0;
  std::optional<uint64_t> batches_behind = 0;  // Only a node that is current can count them.
  double age_seconds = 0;                      // Since this node learnt of the version.
  bool confirmed = true;    // False if the node could not confirm that it is current.
  bool refreshing = false;  // The gate is closed, so the next version waits for a refresh.
  bool recovering = false;  // Lost tiles are being rebuilt.
  std::string refusing;     // Why ingest is being refused, or empty.
};

struct Loading {
  Key key;
  float value = 0;
};

// Per mode, a component's strongest labels by magnitude, strongest first.
using Profile = std::vector<std::vector<Loading>>;

struct Cell {
  std::vector<Key> keys;
  double count = 0;
  double unsure = 0;  // The count of the unsure cell with these keys, whose port is the plain one.
};

class View;

struct Cells {
  std::shared_ptr<const View> view;  // The version whose counts they have.
  std::vector<Cell> list;
};

// One mode's rows, in label order. Between calls it holds none of them, except before the first.
class FactorPages {
 public:
  using Visit = absl::FunctionRef<void(Key, std::span<const float>)>;

  virtual ~FactorPages() = default;

  virtual size_t rows() const = 0;  // In all.

  // Fetches the next page, and visits its rows. Returns whether more follow.
  virtual bool visit_next(Visit visit) = 0;
};

// One published version. Columns have unit norm, and are in the order of info().components.
class View {
 public:
  virtual ~View() = default;

  virtual const VersionInfo& info() const = 0;
  virtual Staleness staleness() const = 0;  // As of this call.
  virtual const flows::Notation& notation() const = 0;

  virtual Coverage coverage() const = 0;
  virtual ledger::SeqRanges ranges_of(const std::string& producer) const = 0;

  // Those producers of coverage() that may differ in the earlier version `known`, and with no
  // ranges those that have left since. Nothing if that version is too old to tell.
  virtual std::optional<Coverage> coverage_changes(Version known) const = 0;

  // Whether a resume may have jumped over that number, which a history that is lost may have used.
  virtual bool may_be_skipped(Version version) const = 0;

  // Nothing for a label that the version has not seen.
  virtual std::optional<std::vector<float>> row(int mode, Key key) const = 0;

  // The result borrows this view.
  virtual std::unique_ptr<FactorPages> open_factor(int mode) const = 0;

  // Calls `begin` with the number of rows, and then `visit` for each row in key order.
  void factor(int mode, absl::FunctionRef<void(size_t rows)> begin,
              FactorPages::Visit visit) const {
    const std::unique_ptr<FactorPages> pages = open_factor(mode);
    begin(pages->rows());
    while (pages->visit_next(visit)) {
    }
  }

  virtual Profile top(size_t column, size_t k) const = 0;  // k is at most 1,000.
  virtual std::vector<Profile> top_of_all(size_t k) const = 0;

  // For each column, whether the others take back most of it at its strongest cell.
  virtual std::vector<bool> cancelled() const = 0;

  // The largest stored cells whose label in each mode is in among[mode]. An empty list allows any
  // label, except in mode 0. Only the latest cells are stored, so they may be of a later version.
  // The `limit` with the largest unsure counts are among them too, so there may be twice as many.
  // Given `after`, they are instead the first whose keys come after those, in that order.
  virtual Cells cells(const std::vector<std::vector<Key>>& among, size_t limit,
                      const std::optional<std::vector<Key>>& after) const = 0;

  // The findings of this version among others.
  virtual const findings::Book& findings() const = 0;
  virtual Shared<patterns::List> patterns() const = 0;  // Likewise.

  // A view holds all findings and patterns of its moment, which no budget counts. Whoever keeps one
  // while a client reads takes this instead, and asks it for neither.
  virtual std::shared_ptr<const View> without_findings() const = 0;
};

}  // namespace tidecp::serve
