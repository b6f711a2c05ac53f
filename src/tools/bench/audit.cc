#include "tools/bench/audit.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <future>

#include "flows/address.h"
#include "tools/bench/clock.h"
#include "tools/bench/factors.h"

namespace tidecp::bench {
namespace {

namespace json = boost::json;

constexpr double kFitTolerance = 0.005;
constexpr double kSamplingTolerance = 0.002;
constexpr size_t kSampledRows = 200;
constexpr size_t kRowReaders = 50;  // A large cluster confirms reads only a few times a second.
constexpr Duration kTimeout = 2min;

void read_latest(const std::string& url, const client::Credentials& credentials) {
  client::Connection(url, credentials, 5s).get("/v1/versions/latest").require_success();
}

bool are_up(std::span<const client::Connection> nodes, const client::Credentials& credentials) {
  try {
    for (const client::Connection& node : nodes) read_latest(node.url(), credentials);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Connections to nodes that are up. Each differs from the one before, unless there is only one.
std::vector<client::Connection> three_nodes(client::Cluster& cluster) {
  std::vector<client::Connection> nodes;
  std::string last;
  for (size_t failures_left = cluster.urls().size(); nodes.size() < 3;) {
    const std::string url = cluster.pick(last);
    try {
      read_latest(url, cluster.credentials());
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
  const generator::Stream& stream = expected.stream;
  const generator::Bins window = window_of(stream, version);
  if (window.first > expected.latest_window) {
    record.note_fault(
        "cells expired that should have been kept; does --retain-hours match the cluster's?");
  }
  const uint64_t cells = stream.cells_before(expected.end_batch, window);
  if (version.nonzeros != cells) {
    record.note_fault(
        fmt::format("the last version has {} nonzeros, and {} were sent", version.nonzeros, cells));
  }
  const uint64_t expired =
      stream.digest(0, expected.start_batch, {expected.start_window, window.first}) +
      stream.digest(expected.start_batch, expected.end_batch, {.end = window.first});
  if (version.cell_digest != expected.cell_digest - expired) {
    record.note_fault("the digest of the stored cells is not that of the entries that were sent");
  }
}

// A row that is read by itself must be the one that was exported.
void compare_row(client::Connection& node, Version version, int mode, const Factor& factor,
                 size_t row, Record& record) {
  const std::string target =
      fmt::format("/v1/versions/{}/rows/{}/{}", version, flows::Schema().mode_name(mode),
                  client::percent_encode(flows::format_address(factor.labels[row])));
  const client::Response response = node.get(target);
  response.require_success();
  const size_t rank = factor.rows.size() / factor.labels.size();
  if (!std::ranges::equal(json::value_to<std::vector<float>>(response.json().at("values")),
                          std::span(factor.rows).subspan(row * rank, rank))) {
    record.note_fault(fmt::format("{}{} differs from the exported row", node.url(), target));
  }
}

void compare_rows(const std::string& url, const client::Credentials& credentials, Version version,
                  const std::vector<Factor>& factors, Record& record) {
  std::vector<std::future<void>> readers;
  readers.reserve(kRowReaders);
  for (size_t reader = 0; reader < kRowReaders; ++reader) {
    readers.push_back(std::async(std::launch::async, [&, reader] {
      client::Connection node(url, credentials, kTimeout);
      const int mode = reader % 2 == 0 ? flows::kSrc : flows::kDst;
      const Factor& factor = factors[mode];
      for (size_t i = reader; i < kSampledRows && !factor.labels.empty(); i += kRowReaders) {
        compare_row(node, version, mode, factor, i * factor.labels.size() / kSampledRows, record);
      }
    }));
  }
  for (auto& reader : readers) reader.get();
}

void check_fit(const VersionDocument& version, const std::vector<Factor>& factors,
               const Expected& expected, Record& record, json::object& found) {
  const auto [fit, error, one_cell_in] =
      recompute_fit(expected.stream, expected.end_batch, window_of(expected.stream, version),
                    expected.values, version.weights, factors);
  found["recomputed_fit"] = fit;
  found["recomputed_standard_error"] = error;
  found["recomputed_from_one_cell_in"] = one_cell_in;
  if (!(std::abs(fit - version.fit) <= kFitTolerance + std::min(3 * error, kSamplingTolerance))) {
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
  const double ratio =
      fit("exact_fit") / std::max({fit("continued_fit"), fit("random_fit"), fit("seeded_fit")});
  found["fit_over_refit"] = ratio;
  if (!(ratio >= 0.98))
    record.note_fault(fmt::format("the fit is only {:.3f} of the best refit's", ratio));
}

void check_last_version(std::span<client::Connection> nodes, const client::Credentials& credentials,
                        const Expected& expected, Record& record, json::object& found) {
  const client::Response pinned = nodes[0].post("/v1/versions/latest/pin?seconds=900");
  pinned.require_success();
  const auto version = VersionDocument::parse(pinned.json(), expected.producer);
  found = {{"version", version.version}, {"nonzeros", version.nonzeros}, {"fit", version.fit}};

  std::vector<Factor> factors(flows::kFlowModes);
  for (int mode = 0; mode < flows::kFlowModes; ++mode) {
    factors[mode] = download_factor(
        nodes.first<3>(), version, flows::Schema::flows(bin_seconds(expected.stream.spec())), mode);
  }
  found["bytes_compared"] = "all factors";
  compare_rows(nodes[0].url(), credentials, version.version, factors, record);
  check_contents(version, expected, record);
  check_fit(version, factors, expected, record, found);
}

}  // namespace

generator::Bins window_of(const generator::Stream& stream, const VersionDocument& version) {
  const uint64_t start = std::max(version.window_start, generator::kStartSeconds);
  return {.first = (start - generator::kStartSeconds) / bin_seconds(stream.spec())};
}

json::object audit(client::Cluster& cluster, const Expected& expected, bool refit, Record& record) {
  const Time start = now();
  json::object found;
  try {
    std::vector<client::Connection> nodes = three_nodes(cluster);
    try {
      check_last_version(nodes, cluster.credentials(), expected, record, found);
    } catch (const Error& error) {
      // One of the three may have left the cluster since it was chosen. Nothing else is excused.
      if (error.code() != Code::kUnavailable || are_up(nodes, cluster.credentials())) throw;
      spdlog::warn("checking again, through other nodes: {}", error.what());
      nodes = three_nodes(cluster);
      check_last_version(nodes, cluster.credentials(), expected, record, found);
    }
    found["seconds"] = to_seconds(now() - start);
    if (refit) check_against_refit(nodes[0].url(), cluster.credentials(), record, found);
  } catch (const std::exception& error) {
    record.note_fault(fmt::format("the last version could not be checked: {}", error.what()));
  }
  return found;
}

}  // namespace tidecp::bench
