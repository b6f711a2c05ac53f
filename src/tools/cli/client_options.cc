#include "tools/cli/client_options.h"

#include <absl/strings/ascii.h>

#include <boost/json.hpp>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/error.h"

namespace tidecp::cli {

CLI::Option* ClientOptions::add_to(CLI::App& command) {
  CLI::Option* url =
      command
          .add_option("--url", urls, "A node of the cluster; repeat it, or use commas, for more")
          ->delimiter(',')
          ->allow_extra_args(false);
  command.add_option("--token-file", token_file,
                     "A file with the access token (default: $TIDECP_TOKEN)");
  command.add_option("--ca-file", ca_file, "The certificate that signed the nodes' own, for https")
      ->envname("TIDECP_CA_FILE");
  command
      .add_option("--cluster", cluster_id,
                  "The id of the cluster that is meant, which a trial needs")
      ->envname("TIDECP_CLUSTER");
  return url;
}

client::Credentials ClientOptions::credentials() const {
  std::string token;
  if (!token_file.empty()) {
    std::ifstream file(token_file);
    if (!std::getline(file, token))
      throw Error(Code::kInvalid, "cannot read a token from {}", token_file);
  } else if (const char* from_environment = std::getenv("TIDECP_TOKEN")) {
    token = from_environment;
  }
  absl::StripAsciiWhitespace(&token);
  return {token, ca_file, named_cluster(cluster_id)};
}

Lineage named_cluster(std::string_view id) {
  const Lineage ids = parse_lineage(id);
  if (ids.size() > 1 || lineage_text(ids) != absl::AsciiStrToLower(std::string(id))) {
    throw Error(
        Code::kInvalid,
        "--cluster or TIDECP_CLUSTER must be a cluster's id of 16 hexadecimal digits, not '{}'",
        id);
  }
  return ids;
}

std::string advice_on_trial(std::string_view id) {
  return fmt::format(
      "The cluster is a trial, and serves only clients that give --cluster {0} or set "
      "TIDECP_CLUSTER={0}.\nTo make it the live one, run `tidecp promote`.\n",
      id);
}

boost::json::value ClientOptions::post_patiently(const std::string& target,
                                                 Duration patience) const {
  const auto give_up_at = std::chrono::steady_clock::now() + patience;
  std::string last_cause;
  for (size_t turn = 0;; ++turn, std::this_thread::sleep_for(200ms)) {
    try {
      const client::Response response =
          client::Connection(urls[turn % urls.size()], credentials(), 3min).post(target);
      response.require_success();
      return response.json();
    } catch (const Error& error) {
      const bool overdue = turn + 1 >= urls.size() && std::chrono::steady_clock::now() > give_up_at;
      if (error.code() != Code::kUnavailable || overdue) throw;
      if (std::exchange(last_cause, error.what()) != error.what())
        fmt::print(stderr, "waiting: {}\n", last_cause);
    }
  }
}

void warn_of_suspended_tokens(const boost::json::value& reply) {
  const boost::json::value* count = reply.as_object().if_contains("suspended_tokens");
  if (count == nullptr || *count == 0) return;
  fmt::print(
      stderr,
      "Named tokens are suspended ({}), since a revocation may have been undone. With "
      "admin.token, check `tidecp tokens list`, revoke any that should not be there, and run "
      "`tidecp tokens reinstate`.\n",
      count->is_null() ? "if any" : boost::json::serialize(*count));
}

void await_acknowledged(client::Cluster& cluster) {
  constexpr Duration kPatience = 5s;
  constexpr Duration kPatienceIfEmpty = 5min;  // A new cluster searches its first model afresh.
  std::optional<Version> behind;               // Any later version covers what this one lacks.
  bool awaits_first_rows = false;
  const Time began = std::chrono::steady_clock::now();
  const auto has_waited = [&](Duration time) {
    return std::chrono::steady_clock::now() >= began + time;
  };
  for (; !has_waited(awaits_first_rows ? kPatienceIfEmpty : kPatience);
       std::this_thread::sleep_for(100ms)) {
    try {
      const boost::json::value latest = cluster.get_json("/v1/versions/latest?covers=false");
      const auto version = latest.at("version").to_number<Version>();
      if (!behind) behind = version;
      if (version > *behind || latest.at("staleness").at("batches_behind") == 0) return;
      if (latest.at("nonzeros") == 0 && !std::exchange(awaits_first_rows, true))
        fmt::print(stderr, "waiting: version {} is empty, and the next has the rows\n", version);
    } catch (const Error& error) {
      if (error.code() != Code::kNotFound) throw;
      behind = 0;
    }
  }
  if (behind > 0) fmt::print(stderr, "Version {} lacks some acknowledged batches.\n", *behind);
}

}  // namespace tidecp::cli
