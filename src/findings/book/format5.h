#pragma once

// The book of findings as control records and snapshots up to format 5 have it. An old log is
// replayed into this one, and a Book is derived from it. Nothing here may change.

#include <optional>

#include "base/shared.h"
#include "findings/book/book.h"

namespace tidecp::findings::format5 {

// How many findings a node of that format expects a version to list at most.
inline constexpr size_t kMostCurrent = 4096;

// A field that the encoding of its struct leaves out.
template <class T>
struct Beside {
  T value;

  void write(wire::Writer& /*writer*/) const {}
  static Beside read(wire::Reader& /*reader*/) { return {}; }
};

struct Finding {
  uint64_t id = 0;
  Version born = 0;
  Kind kind = Kind::kPortScan;
  float score = 0;
  std::string reason;
  std::vector<Key> src, dst, port;
  std::vector<Key> networks;  // Of 256 addresses each, that a host scan's destinations lie in.
  std::vector<Key> hours;
  Key first_seen;
  uint64_t sources = 0;
  uint64_t destinations = 0;
  uint64_t ports = 0;
  double flows = 0;
  std::vector<uint64_t> components;
  Beside<Shared<Detail>> detail;
};

// The details of some findings, in their order. They are stored after those.
using Details = std::vector<Shared<Detail>>;

// Does nothing unless there is one for each.
void attach(const Details& details, std::span<Finding> findings);

struct Update {
  uint64_t batches = 0;
  std::vector<Finding> put;
  std::vector<uint64_t> ended;

  findings::Update upgraded() const;
};

struct Book {
  static constexpr Version kStill = ~Version{0};

  struct Revision {
    Version from = 0;
    Version until = kStill;
    bool is_last = true;
    Shared<Finding> finding;
    Beside<std::optional<Packed>> packed;  // The same finding, once upgraded() has needed it.
  };

  std::vector<Revision> revisions;       // The best score first.
  std::map<Version, uint64_t> surveyed;  // From each version on: the batches that were surveyed.
  uint64_t next_id = 1;
  std::array<uint64_t, 3> listed{};  // How many of each kind there have ever been.

  Details details() const;
  void attach(const Details& details);

  // Of the revisions that any of `versions` lists. They ascend.
  size_t bytes_listed_in(std::span<const Version> versions) const;

  // Makes the changes for the versions from `from` on. `readable` are the older versions that must
  // keep their findings, ascending.
  void apply(const Update& update, Version from, std::span<const Version> readable);

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // The same findings, with no events.
  findings::Book upgraded();
};

}  // namespace tidecp::findings::format5
