#pragma once

// Findings and events as replies show them.

#include "findings/book/book.h"
#include "networks/table.h"
#include "serve/documents.h"
#include "serve/triage_view.h"

namespace tidecp::serve {

// Writes the findings of one reply.
struct FindingWriter {
  flows::Notation notation;
  size_t top = SIZE_MAX;  // How many labels to list for each mode.

  // Components that this version has retired are left out. An event has none, and never changes.
  const VersionInfo* version = nullptr;
  const TriageView* triage = nullptr;  // An event has none either.
  Shared<networks::Table> networks;    // It names the hosts.
  const SiteScope* scope = nullptr;    // That of a bound token.

  json::object listed(const FindingView& shown) const;
  json::object in_history(const findings::Revision& revision, const FindingView& shown) const;
  json::object event(const findings::Event& event, const FindingView& shown,
                     const findings::Growth& growth) const;

 private:
  json::array labels(int mode, std::span<const Key> keys, size_t most = SIZE_MAX) const;
  void add_names(json::object& item, std::span<const Key> src, std::span<const Key> dst) const;
};

json::object kinds_json(const findings::ByKind& counts);

}  // namespace tidecp::serve
