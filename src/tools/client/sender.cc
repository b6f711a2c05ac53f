#include "tools/client/sender.h"

#include <random>
#include <thread>

#include "base/causes.h"
#include "base/error.h"
#include "flows/number.h"

namespace tidecp::client {
namespace {

using Clock = std::chrono::steady_clock;

// A batch may meet several silent nodes in a row, as when a zone fails. But a link that is merely
// slow must not lose every try.
constexpr int kMostNodesLeft = 4;

Duration retry_after(const Response& response) {
  const auto header = response.headers.find("retry-after");
  const auto seconds = header == response.headers.end()
                           ? std::nullopt
                           : flows::parse_number<uint32_t>(header->second);
  return std::clamp<Duration>(std::chrono::seconds(seconds.value_or(1)), 50ms, 60s);
}

// Keeps senders that were turned away together from coming back together.
Duration jittered(Duration pause) { return pause + pause * (std::random_device()() % 256) / 1024; }

Ack ack_of(const Response& response, const std::string& url) {
  try {
    const boost::json::value document = response.json();
    const auto count = [&](std::string_view name) {
      return document.at(name).to_number<uint64_t>();
    };
    return {count("entries"), count("version"), url, count("outside_window"),
            count("outside_history")};
  } catch (const std::exception&) {
    throw Error(Code::kCorrupt, "{} did not answer with an acknowledgement", url);
  }
}

}  // namespace

Sender::Sender(Cluster& cluster, SenderOptions options) : cluster_(cluster), options_(options) {}

Ack Sender::send(std::string_view producer, uint64_t seq, std::string_view content_type,
                 BytesView body, std::string_view query) {
  const std::string target = fmt::format("/v1/batches/{}/{}{}{}", percent_encode(producer), seq,
                                         query.empty() ? "" : "?", query);
  Time deadline = Clock::now() + options_.patience;
  const auto is_silent = [this](Duration waited) {
    return cluster_.should_leave(connection_->url(), waited);
  };
  if (connection_ && is_silent(0s)) connection_.reset();
  int unanswered = 0;
  for (Duration backoff = 5ms;; backoff = std::min<Duration>(2 * backoff, 400ms)) {
    if (!connection_)
      connection_.emplace(cluster_.pick(), cluster_.credentials(), options_.attempt_timeout);
    connection_->give_up_if(unanswered < kMostNodesLeft ? std::function<bool(Duration)>(is_silent)
                                                        : nullptr);
    Response response;
    try {
      response = connection_->put(target, content_type, body);
      cluster_.note_answer(response);
      response.require_success();
      return ack_of(response, connection_->url());
    } catch (const Error& error) {
      const bool refused = error.code() == Code::kBusy;
      if (!refused && error.code() != Code::kUnavailable) throw;
      if (options_.can_split && error.kind() == kOnlySmallerBatches) {
        throw Error(Code::kTooLarge, "{}", error.what());
      }
      ++(refused ? counters_.refusals : counters_.failures);
      if (!refused && response.status == 0) ++unanswered;
      if (!refused) cluster_.report_failure(connection_->url(), response);
      connection_.reset();  // Even a refusal may be this node's alone.
      const Duration pause = refused ? retry_after(response) : backoff;
      if (options_.outwaits_queue && error.kind() == kQueueIsFull) {
        deadline = Clock::now() + options_.patience;
      } else if (Clock::now() + pause > deadline) {
        throw;
      }
      std::this_thread::sleep_for(jittered(pause));
    }
  }
}

}  // namespace tidecp::client
