#include "tools/bench/feeder.h"

#include <thread>

#include "base/bytes.h"
#include "flows/batch.h"
#include "tools/bench/clock.h"

namespace tidecp::bench {
namespace {

constexpr uint64_t kSecondsInFlight = 4;
constexpr uint64_t kUnpacedEntriesInFlight = 2'560'000;
constexpr uint64_t kLeastEntriesInFlight = 800'000;  // A copy on each node fills its rounds.
constexpr Duration kHeadStart = 300ms;  // For making the first batches before they are due.

size_t concurrency_of(const Feed& feed, uint64_t batch_entries) {
  if (feed.concurrency != 0) return feed.concurrency;
  if (feed.rate == 0) {
    const uint64_t entries = std::max(kUnpacedEntriesInFlight / feed.copies, kLeastEntriesInFlight);
    return std::clamp<uint64_t>(entries / batch_entries, 4, 256);
  }
  return std::clamp<uint64_t>(kSecondsInFlight * feed.rate / feed.copies / batch_entries, 16, 1024);
}

class Feeder {
 public:
  Feeder(const generator::Stream& stream, const Feed& feed,
         absl::FunctionRef<void(const Delivery&)> delivered)
      : stream_(stream), feed_(feed), delivered_(delivered), next_(feed.first_of_copy()) {
    fed_.start = now() + (feed.rate != 0 ? kHeadStart : 0s);
  }

  Fed run(client::Cluster& cluster, const std::stop_token& stop) && {
    const std::stop_callback forward(stop, [this] { stop_.request_stop(); });
    {
      std::vector<std::jthread> threads(concurrency_of(feed_, stream_.spec().batch_entries));
      for (std::jthread& thread : threads) thread = std::jthread([&] { work(cluster); });
    }
    fed_.seconds = to_seconds(now() - fed_.start);
    fed_.end_batch = std::min(next_, feed_.end_batch);
    return fed_;
  }

 private:
  void work(client::Cluster& cluster) {
    client::Sender sender(cluster, feed_.sender);
    std::string error;
    try {
      while (const auto number = take()) send(sender, *number);
    } catch (const std::exception& failure) {
      error = failure.what();
      stop_.request_stop();
    }
    const std::lock_guard lock(mutex_);
    fed_.refusals += sender.counters().refusals;
    fed_.failures += sender.counters().failures;
    if (fed_.error.empty()) fed_.error = error;
  }

  std::optional<uint64_t> take() {
    const std::lock_guard lock(mutex_);
    const bool out_of_time = feed_.time_limit && now() > fed_.start + *feed_.time_limit;
    if (next_ >= feed_.end_batch || out_of_time || stop_.stop_requested()) return std::nullopt;
    return std::exchange(next_, next_ + feed_.copies);
  }

  void send(client::Sender& sender, uint64_t number) {
    tensor::Entries entries = stream_.batch(number);
    const uint64_t digest = entries.digest();
    const Bytes body = flows::encode_binary(flows::Schema(), std::exchange(entries, {}));

    Delivery delivery{.seq = number / feed_.copies, .due = now()};
    if (feed_.rate != 0) {
      const double before =
          stream_.entries_before(number) - stream_.entries_before(feed_.first_batch);
      delivery.due = fed_.start + from_seconds(before / feed_.rate);
      if (!sleep_until(delivery.due, stop_.get_token())) return;
    }
    delivery.ack = sender.send(feed_.producer, delivery.seq, flows::kBinaryType, body);
    delivery.acknowledged = now();

    const std::lock_guard lock(mutex_);
    fed_.batches += 1;
    fed_.entries += delivery.ack.entries;
    fed_.bytes += body.size();
    fed_.digest += digest;
    delivered_(delivery);
  }

  const generator::Stream& stream_;
  const Feed& feed_;
  absl::FunctionRef<void(const Delivery&)> delivered_;
  std::stop_source stop_;
  std::mutex mutex_;
  uint64_t next_;
  Fed fed_;
};

}  // namespace

std::string producer_for(const generator::Spec& spec, uint64_t copy, uint64_t copies) {
  const std::string name = fmt::format("gen-{:06x}", checksum(wire::encode(spec)) & 0xffffff);
  return copies == 1 ? name : fmt::format("{}-{}of{}", name, copy, copies);
}

Fed feed(client::Cluster& cluster, const generator::Stream& stream, const Feed& feed,
         absl::FunctionRef<void(const Delivery&)> delivered, std::stop_token stop) {
  return Feeder(stream, feed, delivered).run(cluster, stop);
}

}  // namespace tidecp::bench
