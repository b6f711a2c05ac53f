#include "tools/client/trial.h"

#include <boost/json.hpp>

#include "base/error.h"
#include "tools/client/cluster.h"

namespace tidecp::client {
namespace {

namespace json = boost::json;

// A node waits 3 s for its cluster before it says that it has none.
constexpr Duration kAnswerLimit = 5s;

std::vector<Probe> probe_whoever(const std::vector<std::string>& urls, Credentials credentials) {
  credentials.cluster.clear();
  credentials.wants_lineage = true;
  return probe_all(urls, credentials, kAnswerLimit);
}

// What hangs, or does not take these keys, cannot be told from the original. A node that is empty
// gives 503 with no lineage, and so does a proxy with nothing behind it, or 502 or 504.
bool may_be_original(const Probe& probe, const Lineage& trial) {
  if (!probe.was_accepted || probe.trial()) return false;
  const Lineage met = probe.lineage();
  if (met.empty()) return probe.response.status < 500;
  const Kinship kin = kinship(trial, met);
  return kin != Kinship::kForeign && kin != Kinship::kSame;
}

// Says at which of these URLs the original of the cluster with this lineage may still be running.
std::optional<std::string> sign_of_original(const std::vector<std::string>& urls,
                                            const Credentials& credentials, const Lineage& heir) {
  for (const Probe& probe : probe_whoever(urls, credentials)) {
    if (!may_be_original(probe, heir)) continue;
    return fmt::format(
        "{} still answers at {}",
        probe.lineage().empty() ? "something that may be its original" : "its original", probe.url);
  }
  return {};
}

}  // namespace

Credentials naming_trial(const std::vector<std::string>& urls, Credentials credentials) {
  if (!credentials.cluster.empty()) return credentials;
  for (const Probe& probe : probe_whoever(urls, credentials)) {
    const std::optional<ClusterId> id = probe.trial();
    if (!id) continue;
    if (!credentials.cluster.empty() && credentials.cluster.back() != *id) {
      throw Error(
          Code::kConflict,
          "the URLs lead to several trials: give those of only one, or its id with --cluster");
    }
    credentials.cluster = {*id};
  }
  return credentials;
}

bool promote(const std::vector<std::string>& urls, const Credentials& credentials, bool is_forced) {
  Cluster cluster(urls, naming_trial(urls, credentials));
  const json::value document = cluster.describe();
  const json::value& trial = document.at("trial");
  if (trial.is_null()) return false;
  if (!is_forced) {
    auto suspects = json::value_to<std::vector<std::string>>(trial.at("originals_urls"));
    suspects.insert(suspects.end(), urls.begin(), urls.end());
    if (const auto sign = sign_of_original(suspects, credentials, cluster.lineage())) {
      throw Error(Code::kConflict,
                  "the cluster stays a trial, since {}: stop that and run `tidecp promote`, or add "
                  "--force to let both run",
                  *sign);
    }
  }
  cluster.ask([](Connection& node) { return node.post("/v1/cluster/promote"); });
  return true;
}

}  // namespace tidecp::client
