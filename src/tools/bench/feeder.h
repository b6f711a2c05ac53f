#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <stop_token>
#include <string>

#include "tools/client/sender.h"
#include "tools/generator/stream.h"

namespace tidecp::bench {

// Which batches of a stream to send, and how.
struct Feed {
  std::string producer;
  uint64_t first_batch = 0;
  uint64_t end_batch = 0;
  uint64_t copy = 0;  // This feed sends the batches whose number is `copy` modulo `copies`.
  uint64_t copies = 1;
  uint64_t rate = 0;       // Entries a second, of all copies together. Zero is as fast as accepted.
  size_t concurrency = 0;  // The most batches in flight. Zero chooses enough for the rate.
  std::optional<Duration> time_limit;  // No batch is begun after it.
  client::SenderOptions sender;

  uint64_t first_of_copy() const {
    return first_batch + (copy + copies - first_batch % copies) % copies;
  }
};

// A name that differs between streams and between copies, so that only true resends share an id.
std::string producer_for(const generator::Spec& spec, uint64_t copy = 0, uint64_t copies = 1);

// One acknowledged batch.
struct Delivery {
  uint64_t seq = 0;
  Time due;  // By the rate, whenever it was really sent; or with no rate, when it was first sent.
  Time acknowledged;
  client::Ack ack;
};

struct Fed {
  Time start;
  double seconds = 0;
  uint64_t end_batch = 0;  // This copy's batches before it were all due.
  uint64_t batches = 0;    // Acknowledged.
  uint64_t entries = 0;
  uint64_t bytes = 0;
  uint64_t digest = 0;  // Of the acknowledged entries.
  uint64_t refusals = 0;
  uint64_t failures = 0;
  std::string error;  // Why a batch was given up, which ends the feed. Empty if none was.
};

// Blocks until the feed is done or stopped. Calls `delivered` from many threads, one at a time.
Fed feed(client::Cluster& cluster, const generator::Stream& stream, const Feed& feed,
         absl::FunctionRef<void(const Delivery&)> delivered, std::stop_token stop = {});

}  // namespace tidecp::bench
