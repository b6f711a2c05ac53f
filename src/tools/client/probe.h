#pragma once

#include <optional>
#include <vector>

#include "tools/client/connection.h"

namespace tidecp::client {

// What GET /v1/cluster has found at a URL.
struct Probe {
  std::string url;
  Response response;  // The status is 0 if none came.
  bool was_accepted = false;

  // It is empty if the answer does not tell.
  Lineage lineage() const;

  // The id of the trial that answered, if one did.
  std::optional<ClusterId> trial() const;

  // The URLs of the members. Throws kCorrupt unless the answer describes a cluster.
  std::vector<std::string> members() const;

  // Credentials that keep to the cluster that answered.
  Credentials keeping_to(Credentials credentials) const;
};

// Asks all at once, and waits for each up to `limit`.
std::vector<Probe> probe_all(const std::vector<std::string>& urls, const Credentials& credentials,
                             Duration limit);

}  // namespace tidecp::client
