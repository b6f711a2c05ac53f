#include "bench/readers.h"

#include "bench/clock.h"
#include "flows/address.h"

namespace tidecp::bench {
namespace {

constexpr size_t kWatchers = 4;
constexpr Duration kWatchPeriod = 20ms;
constexpr Duration kReadTimeout = 3s;
constexpr Duration kExportTimeout = 60s;

// Reads through one node until it fails, and then through the next.
class Visitor {
 public:
  Visitor(client::Cluster& cluster, Record& record) : cluster_(cluster), record_(record) {}

  // A 200 or a 404, or nothing if the attempt failed.
  std::optional<client::Response> get(std::string_view target) {
    if (!connection_) connection_.emplace(cluster_.pick(), cluster_.credentials(), kReadTimeout);
    client::Response response;
    try {
      response = connection_->get(target);
      if (response.status != 404) response.require_success();
      return response;
    } catch (const Error& error) {
      if (error.code() == Code::kInvalid)
        record_.note_fault(fmt::format("GET {}: {}", target, error.what()));
      cluster_.report_failure(connection_->url(), response.status != 0);
      connection_.reset();
      return std::nullopt;
    }
  }

  void move_on() { connection_.reset(); }

  bool read_latest(std::string_view producer) {
    const Version floor = record_.newest().version;
    const auto response = get("/v1/versions/latest");
    if (!response) return false;
    const Time when = now();
    try {
      record_.saw(response->status == 404 ? VersionDocument()
                                          : VersionDocument::parse(response->json(), producer),
                  floor, connection_->url(), when);
    } catch (const Error& error) {
      record_.note_fault(error.what());
    }
    return true;
  }

 private:
  client::Cluster& cluster_;
  Record& record_;
  std::optional<client::Connection> connection_;
};

}  // namespace

// Failures can herd all watchers onto one node, whose own batches then go unwatched. So one of them
// keeps moving.
Watcher::Watcher(client::Cluster& cluster, Record& record, const std::string& producer) {
  const Time start = now();
  for (size_t watcher = 0; watcher < kWatchers; ++watcher) {
    threads_.emplace_back([=, &cluster, &record](const std::stop_token& stop) {
      Visitor visitor(cluster, record);
      for (Time due = start + kWatchPeriod * watcher / kWatchers; sleep_until(due, stop);) {
        visitor.read_latest(producer);
        if (watcher == 0) visitor.move_on();
        due = std::max(due + kWatchPeriod, now());
      }
    });
  }
}

Readers::Readers(client::Cluster& cluster, Record& record, std::string producer, ReadLoad load)
    : cluster_(cluster), record_(record), producer_(std::move(producer)), load_(std::move(load)) {
  const Time start = now() + 100ms;
  for (size_t reader = 0; reader < load_.readers; ++reader) {
    threads_.emplace_back([this, reader, start](const std::stop_token& stop) {
      read(reader, start + Duration(1s) * reader / load_.readers, stop);
    });
  }
  if (load_.exporter)
    threads_.emplace_back([this](const std::stop_token& stop) { export_factor(stop); });
}

void Readers::read(size_t reader, Time start, const std::stop_token& stop) {
  Visitor visitor(cluster_, record_);
  const auto attempt = [&](uint64_t turn) {
    const uint64_t choice = mix(reader << 32 | turn);
    const std::vector<uint64_t> ids = record_.newest().component_ids;
    if (turn % 3 == 0 || ids.empty()) return visitor.read_latest(producer_);
    if (turn % 3 == 1) {  // A 404 is an answer: the component has just been retired.
      return visitor
          .get(fmt::format("/v1/versions/latest/components/{}?top=10", ids[choice % ids.size()]))
          .has_value();
    }
    const std::string host = flows::format_address(load_.hosts[choice % load_.hosts.size()]);
    const auto response =
        visitor.get("/v1/versions/latest/rows/src/" + client::percent_encode(host));
    if (response && response->status == 404 && load_.hosts_are_known) {
      record_.note_fault(fmt::format("source {} was published, and has no row", host));
    }
    return response.has_value();
  };

  uint64_t turn = reader;
  Time due = start;
  for (; sleep_until(due, stop); due += 1s, ++turn) {
    uint64_t failures = 0;
    while (!attempt(turn) && sleep_until(now() + 5ms * std::min<int>(++failures, 40), stop)) {
    }
    const std::lock_guard lock(mutex_);
    reads_.seconds.push_back(to_seconds(now() - due));
    reads_.failures += failures;
  }
  const std::lock_guard lock(mutex_);
  for (; due + 1s < now(); due += 1s) reads_.seconds.push_back(to_seconds(now() - due));
}

void Readers::export_factor(const std::stop_token& stop) {
  uint64_t exports = 0;
  uint64_t bytes = 0;
  do {
    try {
      client::Connection connection(cluster_.pick(), cluster_.credentials(), kExportTimeout);
      connection
          .download("/v1/versions/latest/factors/src?format=csv",
                    [&](BytesView piece) {
                      if (stop.stop_requested()) throw Error(Code::kUnavailable, "the run is over");
                      bytes += piece.size();
                    })
          .require_success();
      ++exports;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it shows as an export not counted.
    }
  } while (sleep_until(now() + 100ms, stop));
  const std::lock_guard lock(mutex_);
  reads_.exports = exports;
  reads_.exported_bytes = bytes;
}

Reads Readers::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return reads_;
}

}  // namespace tidecp::bench
