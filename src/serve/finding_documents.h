#pragma once

// Findings and events as replies show them.

#include "findings/book/book.h"
#include "findings/book/triage.h"
#include "findings/revise/growth.h"
#include "findings/rules/beacons.h"
#include "networks/table.h"
#include "serve/documents.h"

namespace tidecp::serve {

class FindingScope;

// A finding less the hidden hosts, and less those that a bound token may not see.
struct ShownFinding {
  struct Uncounted {
    bool sources = false;
    bool destinations = false;
    bool ports = false;
  };

  static ShownFinding whole(const findings::Packed& it) {
    return {it.unpack(), findings::case_key(it)};
  }

  findings::Finding finding;
  findings::Subject case_key;  // To leave hosts out may change its subject.
  findings::Unknowns unknown;
  bool is_shared = false;  // It has, or has had, hosts that the token may not see.
  Uncounted uncounted;     // The lists of such a one that may lack some of the token's own.
};

// Writes the findings of one reply.
struct FindingWriter {
  flows::Notation notation;
  size_t top = SIZE_MAX;  // How many labels to list for each mode.

  // Components that this version has retired are left out. An event has none, and never changes.
  const VersionInfo* version = nullptr;
  const findings::Triage* triage = nullptr;  // An event has none either.
  Shared<networks::Table> networks;          // It names the hosts.
  const FindingScope* scope = nullptr;       // That of a bound token.

  json::object listed(const ShownFinding& shown) const;
  json::object in_history(const findings::Revision& revision, const ShownFinding& shown) const;
  json::object event(const findings::Event& event, const ShownFinding& shown,
                     const findings::Growth& growth) const;

 private:
  json::array labels(int mode, std::span<const Key> keys, size_t most = SIZE_MAX) const;
  void add_names(json::object& item, std::span<const Key> src, std::span<const Key> dst) const;
};

json::object kinds_json(const findings::ByKind& counts);

}  // namespace tidecp::serve
