#include "tools/client/trial.h"

#include <absl/strings/str_join.h>

#include <boost/json.hpp>

#include "base/error.h"
#include "base/protocol.h"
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
  auto suspects = json::value_to<std::vector<std::string>>(trial.at("originals_urls"));
  suspects.insert(suspects.end(), urls.begin(), urls.end());
  bool lets_both_run = false;
  std::set<std::string> answering;
  for (const Probe& probe : probe_whoever(suspects, credentials)) {
    if (!may_be_original(probe, cluster.lineage())) continue;
    if (probe.response.status == 200) answering.insert(probe.url);
    lets_both_run |=
        probe.has_leader() || 2 * answering.size() > trial.at("originals_urls").as_array().size();
    if (is_forced) continue;
    throw Error(Code::kConflict,
                "the cluster stays a trial, since {} still answers at {}: stop that and run "
                "`tidecp promote`, or add --force",
                probe.lineage().empty() ? "something that may be its original" : "its original",
                probe.url);
  }
  const bool calls = !lets_both_run && document.at("protocol").to_number<uint32_t>() >= kLevel9;
  cluster.ask([&](Connection& node) {
    return node.post(calls ? "/v1/cluster/promote?call_original=true" : "/v1/cluster/promote");
  });
  return true;
}

// It looks first, so that no other cluster gets a request to change.
bool tell_to_step_down(const std::string& url, const Credentials& credentials,
                       const Heir& heir) try {
  const Probe probe = probe_whoever({url}, credentials).front();
  if (probe.response.status != 200) return false;
  if (!may_be_original(probe, heir.lineage)) return true;
  const std::string target = fmt::format("/v1/cluster/step-down?lineage={}&generation={}&url={}",
                                         lineage_text(heir.lineage), heir.generation,
                                         percent_encode(absl::StrJoin(heir.urls, ",")));
  return Connection(url, credentials, kAnswerLimit).post(target).status == 200;
} catch (const Error&) {
  return false;
}

}  // namespace tidecp::client
