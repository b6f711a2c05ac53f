#include "tools/bench/readers.h"

#include <deque>
#include <future>
#include <list>

#include "flows/address.h"
#include "tools/bench/clock.h"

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
      was_answered_ = response.status != 0;
      cluster_.report_failure(connection_->url(), response);
      connection_.reset();
      return std::nullopt;
    }
  }

  bool was_answered() const { return was_answered_; }  // The last attempt that failed.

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
  bool was_answered_ = false;
};

// One reader's requests, none of which waits for another. Each first attempt has a thread, and the
// timeout bounds their number. Those that fail take turns on one more thread.
class Requests {
 public:
  using Attempt = std::function<bool(Visitor&, uint64_t turn)>;

  Requests(client::Cluster& cluster, Record& record, Attempt attempt, std::stop_token stop)
      : cluster_(cluster), record_(record), attempt_(std::move(attempt)), stop_(std::move(stop)) {}

  void start(uint64_t turn, Time due) {
    std::erase_if(tasks_,
                  [](auto& task) { return task.wait_for(0s) == std::future_status::ready; });
    tasks_.push_back(std::async(std::launch::async, [this, turn, due] {
      if (!answer({turn, due}) && !retrying_.exchange(true)) retry();
    }));
  }

  // Call it once a stop has been requested.
  Reads finish() {
    tasks_.clear();
    for (const Request& request : failed_)
      reads_.seconds.push_back(to_seconds(now() - request.due));
    return reads_;
  }

 private:
  struct Request {
    uint64_t turn;
    Time due;
  };

  bool answer(Request request) {
    std::unique_lock lock(mutex_);
    std::list<Visitor> mine;
    if (idle_.empty()) idle_.emplace_back(cluster_, record_);
    mine.splice(mine.end(), idle_, idle_.begin());
    lock.unlock();
    const bool answered = attempt_(mine.front(), request.turn);
    lock.lock();
    idle_.splice(idle_.begin(), mine);
    if (answered) {
      reads_.seconds.push_back(to_seconds(now() - request.due));
    } else {
      ++reads_.failures;
      reads_.error_replies += idle_.front().was_answered() ? 1 : 0;
      failed_.push_back(request);
    }
    return answered;
  }

  void retry() {
    for (int failures = 1; sleep_until(now() + 5ms * std::min(failures, 40), stop_);) {
      std::unique_lock lock(mutex_);
      retrying_ = !failed_.empty();
      if (failed_.empty()) return;
      const Request request = failed_.front();
      failed_.pop_front();
      lock.unlock();
      failures = answer(request) ? 0 : failures + 1;
    }
  }

  client::Cluster& cluster_;
  Record& record_;
  const Attempt attempt_;
  const std::stop_token stop_;
  std::mutex mutex_;
  std::list<Visitor> idle_;
  std::deque<Request> failed_;
  std::atomic<bool> retrying_ = false;
  Reads reads_;
  std::vector<std::future<void>> tasks_;  // Last, so that they end first.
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
  const auto attempt = [&](Visitor& visitor, uint64_t turn) {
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

  Requests requests(cluster_, record_, attempt, stop);
  uint64_t turn = reader;
  for (Time due = start; sleep_until(due, stop); due += 1s) requests.start(turn++, due);
  const Reads mine = requests.finish();
  const std::lock_guard lock(mutex_);
  reads_.seconds.insert(reads_.seconds.end(), mine.seconds.begin(), mine.seconds.end());
  reads_.failures += mine.failures;
  reads_.error_replies += mine.error_replies;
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
