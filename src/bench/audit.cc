#include "bench/audit.h"

#include <boost/json.hpp>

#include "bench/factors.h"
#include "flows/address.h"

namespace tidecp::bench {
namespace {

namespace json = boost::json;

// Past this, host factors take gigabytes, and making the stream again takes many minutes.
constexpr uint64_t kMostEntriesRecomputed = 3'000'000'000;
constexpr double kFitTolerance = 0.005;
constexpr double kSamplingTolerance = 0.002;
constexpr size_t kSampledRows = 200;
constexpr Duration kTimeout = 2min;

// Connections to two nodes that are up, or twice to the only one.
std::vector<client::Connection> two_nodes(client::Cluster& cluster) {
  std::vector<client::Connection> nodes;
  std::string last;
  for (size_t failures_left = cluster.urls().size(); nodes.size() < 2;) {
    const std::string url = cluster.pick(last);
    try {
      client::Connection(url, cluster.credentials(), 5s)
          .get("/v1/versions/latest")
          .require_success();
      nodes.emplace_back(last = url, cluster.credentials(), kTimeout);
    } catch (const Error&) {
      if (failures_left-- == 0) throw;
      cluster.report_failure(url);
    }
  }
  return nodes;
}

void check_contents(const VersionDocument& version, const Expected& expected, Record& record) {
  const std::vector<std::pair<uint64_t, uint64_t>> sent = {
      {expected.first_batch, expected.end_batch - 1}};
  if (version.covered != sent)
    record.note_fault("the last version does not cover just the batches that were sent");
  const uint64_t cells = expected.stream.cells_before(expected.end_batch);
  if (version.nonzeros != cells) {
    record.note_fault(
        fmt::format("the last version has {} nonzeros, and {} were sent", version.nonzeros, cells));
  }
  if (version.cell_digest != expected.cell_digest) {
    record.note_fault("the digest of the stored cells is not that of the entries that were sent");
  }
}

void compare_bytes(std::vector<client::Connection>& nodes, const VersionDocument& version,
                   const Expected& expected, bool whole, Record& record) {
  const std::string base = fmt::format("/v1/versions/{}", version.version);
  for (int mode = whole ? 0 : flows::kPort; mode < flows::kFlowModes; ++mode) {
    const std::string target =
        fmt::format("{}/factors/{}?format=npy", base, flows::Schema().mode_name(mode));
    if (download_checksum(nodes[0], target) != download_checksum(nodes[1], target)) {
      record.note_fault(
          fmt::format("{} differs between {} and {}", target, nodes[0].url(), nodes[1].url()));
    }
  }
  const tensor::Entries batch = expected.stream.batch(expected.end_batch - 1);
  for (size_t i = 0; i < std::min(kSampledRows, batch.size()); ++i) {
    const int mode = i % 2;
    const std::string target =
        fmt::format("{}/rows/{}/{}", base, flows::Schema().mode_name(mode),
                    client::percent_encode(flows::format_address(batch.keys[mode][i])));
    const auto row = [&](client::Connection& node) {
      const client::Response response = node.get(target);
      response.require_success();
      return response.json().at("values");
    };
    if (row(nodes[0]) != row(nodes[1])) record.note_fault(target + " differs between two nodes");
  }
}

void check_fit(client::Connection& node, const VersionDocument& version, const Expected& expected,
               Record& record, json::object& found) {
  std::vector<Factor> factors(flows::kFlowModes);
  for (int mode = 0; mode < flows::kFlowModes; ++mode)
    factors[mode] = download_factor(node, version, mode);
  const auto [fit, one_cell_in] =
      recompute_fit(expected.stream, expected.end_batch, expected.values, version.weights, factors);
  found["recomputed_fit"] = fit;
  found["recomputed_from_one_cell_in"] = one_cell_in;
  if (!(std::abs(fit - version.fit) <=
        kFitTolerance + (one_cell_in > 1 ? kSamplingTolerance : 0))) {
    record.note_fault(
        fmt::format("the last version claims fit {:.4f}, and has {:.4f}", version.fit, fit));
  }
}

void check_against_refit(const std::string& url, const client::Credentials& credentials,
                         Record& record, json::object& found) {
  const client::Response response = client::Connection(url, credentials, 12h).post("/v1/verify");
  response.require_success();
  const json::value fits = response.json();
  const auto fit = [&](std::string_view name) { return fits.at(name).to_number<double>(); };
  const double ratio = fit("exact_fit") / std::max(fit("continued_fit"), fit("random_fit"));
  found["fit_over_refit"] = ratio;
  found["fit_over_seeded_refit"] = fit("exact_fit") / fit("seeded_fit");
  if (!(ratio >= 0.98))
    record.note_fault(fmt::format("the fit is only {:.3f} of a refit's", ratio));
}

}  // namespace

json::object audit(client::Cluster& cluster, const Expected& expected, bool refit, Record& record) {
  json::object found;
  try {
    std::vector<client::Connection> nodes = two_nodes(cluster);
    const client::Response pinned = nodes[0].post("/v1/versions/latest/pin?seconds=300");
    pinned.require_success();
    const auto version = VersionDocument::parse(pinned.json(), expected.producer);
    found = {{"version", version.version}, {"nonzeros", version.nonzeros}, {"fit", version.fit}};
    check_contents(version, expected, record);

    const bool whole = expected.stream.entries_before(expected.end_batch) <= kMostEntriesRecomputed;
    found["bytes_compared"] = whole ? "all factors" : "port and hour factors, and 200 hosts' rows";
    compare_bytes(nodes, version, expected, whole, record);
    if (whole) check_fit(nodes[0], version, expected, record, found);
    if (refit) check_against_refit(nodes[0].url(), cluster.credentials(), record, found);
  } catch (const std::exception& error) {
    record.note_fault(fmt::format("the last version could not be checked: {}", error.what()));
  }
  return found;
}

}  // namespace tidecp::bench
