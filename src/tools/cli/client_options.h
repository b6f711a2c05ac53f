#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "tools/client/cluster.h"

namespace tidecp::cli {

// The flags of every command that talks to a cluster.
struct ClientOptions {
  std::vector<std::string> urls;
  std::string token_file;
  std::string ca_file;
  std::string cluster_id;

  // Adds --url (repeated, or split by commas), --token-file, --ca-file and --cluster, and returns
  // the first, for the caller to require. These options must outlive the parsing.
  CLI::Option* add_to(CLI::App& command);

  // The token is the file's, or else that of the environment's TIDECP_TOKEN.
  client::Credentials credentials() const;
  client::Cluster cluster() const { return {urls, credentials()}; }

  // For a cluster that is not serving. Posts to each URL in turn while they are unavailable.
  boost::json::value post_patiently(const std::string& target, Duration patience) const;
};

// What a request names for an id that the operator gave. Throws kInvalid if it is malformed.
Lineage named_cluster(std::string_view id);

// Says how to go on with the trial of that id.
std::string advice_on_trial(std::string_view id);

// Waits a few seconds for a version that covers all that has been acknowledged so far, as one who
// has just run `tidecp ingest` expects, or minutes if the latest is empty. Says so if there is only
// an older one.
void await_acknowledged(client::Cluster& cluster);

// Tells of the named tokens that the reply to a resume calls suspended, if there are any.
void warn_of_suspended_tokens(const boost::json::value& reply);

}  // namespace tidecp::cli
