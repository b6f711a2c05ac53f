#include "tools/study/pinned.h"

#include <atomic>
#include <future>
#include <thread>

#include "flows/batch.h"
#include "tools/bench/factors.h"
#include "tools/client/sender.h"

namespace tidecp::study {
namespace {

constexpr std::string_view kProducer = "study";
constexpr size_t kSenders = 8;

using bench::VersionDocument;

// Sends the batches that `next` deals out, each when it is due.
void send(client::Cluster& cluster, const flows::Schema& schema, const Input& input,
          double batches_a_second, std::atomic<uint64_t>& next) {
  const auto start = std::chrono::steady_clock::now();
  client::Sender sender(cluster);
  for (uint64_t seq = next++; seq < input.batches; seq = next++) {
    const Bytes body = flows::encode_binary(schema, input.batch(seq));
    std::this_thread::sleep_until(start + std::chrono::duration<double>(seq / batches_a_second));
    sender.send(kProducer, seq, flows::kBinaryType, body);
  }
}

// Pins whichever version is the latest when a pin is due.
std::vector<VersionDocument> send_and_pin(client::Cluster& cluster, const flows::Schema& schema,
                                          const Input& input, const Load& load) {
  const double pace = load.entries_a_second / input.batch(0).size();
  std::atomic<uint64_t> next = 0;
  std::vector<std::future<void>> senders(kSenders);
  for (auto& sender : senders) {
    sender = std::async(std::launch::async, [&] { send(cluster, schema, input, pace, next); });
  }
  client::Connection node(cluster.pick(), cluster.credentials());
  std::vector<VersionDocument> pinned;
  uint64_t next_pin = 0;
  while (senders.back().wait_for(20ms) != std::future_status::ready) {
    const uint64_t seq = std::min(next.load(), input.batches);
    if (seq < next_pin || pinned.size() == load.versions) continue;
    const client::Response latest = node.get("/v1/versions/latest");
    if (latest.status != 200) continue;
    const auto seen = VersionDocument::parse(latest.json(), kProducer);
    if (seen.nonzeros < load.least_cells) continue;
    if (!pinned.empty() && seen.version == pinned.back().version) continue;
    const client::Response pin = node.post("/v1/versions/latest/pin?seconds=3600");
    pin.require_success();
    pinned.push_back(VersionDocument::parse(pin.json(), kProducer));
    next_pin = seq + (input.batches - seq) / (load.versions - pinned.size() + 1);
  }
  for (auto& sender : senders) sender.get();
  return pinned;
}

cp::Model download(client::Cluster& cluster, const client::Settings& settings,
                   const VersionDocument& version) {
  const auto connect = [&] { return client::Connection(cluster.pick(), cluster.credentials()); };
  std::array nodes{connect(), connect(), connect()};
  cp::Model model = cp::empty_model({settings.schema.modes(), settings.rank});
  const size_t width = version.weights.size();
  for (int mode = 0; mode < settings.schema.modes(); ++mode) {
    const bench::Factor factor = bench::download_factor(nodes, version, settings.schema, mode);
    tensor::Matrix rows(factor.labels.size(), settings.rank);
    for (size_t i = 0; i < rows.rows(); ++i) {
      std::copy_n(factor.rows.begin() + i * width, width, rows.row(i).begin());
    }
    model.rows = model.rows.with(mode, factor.labels, rows);
    for (size_t r = 0; r < width; ++r) {
      model.summary.scales[mode][r] = std::pow(version.weights[r], 1.0 / settings.schema.modes());
    }
  }
  return model;
}

}  // namespace

std::vector<Pinned> pin_under_load(client::Cluster& cluster, const Input& input, const Load& load) {
  const client::Settings settings = cluster.discover();
  std::vector<Pinned> versions;
  for (const VersionDocument& version : send_and_pin(cluster, settings.schema, input, load)) {
    versions.push_back({version, download(cluster, settings, version)});
  }
  return versions;
}

void refit_pinned(const Input& input, const client::Settings& cluster,
                  std::span<const Pinned> versions, cp::VerifyEffort effort, size_t random_every,
                  absl::FunctionRef<void(const Pinned&, const cp::Verification&)> report) {
  SoloTeam solo;
  const auto placement = partition::Placement::even(solo.members(), 1);
  tensor::CellStore store(flows::kFlowModes, cluster.values);
  std::vector<bool> applied(input.batches);
  for (size_t i = 0; i < versions.size(); ++i) {
    const Pinned& version = versions[i];
    for (uint64_t seq = 0; seq < input.batches; ++seq) {
      if (applied[seq] || !version.document.covers(seq)) continue;
      applied[seq] = true;
      store.compact(10 * store.apply(input.batch(seq)).pieces());
    }
    cp::VerifyEffort own = effort;
    if ((i + random_every / 2) % random_every != 0) own.random_starts = 0;
    const cp::Settings settings{.rank = static_cast<int>(version.model.rows.width()),
                                .factors = cluster.factors};
    report(version, cp::verify({solo, placement, settings}, version.model, store.cells().merged(),
                               own, version.document.version));
  }
}

}  // namespace tidecp::study
