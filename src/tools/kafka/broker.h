#pragma once

// All that is asked of librdkafka.

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <set>

#include "base/types.h"
#include "tools/kafka/cursor.h"
#include "tools/kafka/settings.h"

struct rd_kafka_s;
struct rd_kafka_topic_s;

namespace tidecp::kafka {

using Handle = std::unique_ptr<rd_kafka_s, void (*)(rd_kafka_s*)>;

// A member of a consumer group. The group only deals out partitions: the member fetches nothing, so
// it stays in the group however long the cluster holds the fetchers up. One thread at a time.
class Group {
 public:
  // `name` is used unless the settings have a group.id. Throws kInvalid for bad settings.
  Group(const Source& source, const std::string& name);
  Group(const Group&) = delete;
  ~Group();

  // Waits for news for up to `timeout`, and returns the partitions that are now this member's.
  const std::set<int32_t>& poll(Duration timeout);

  // Tells the brokers these offsets, for the tools that show a group's lag. They are never read.
  void commit(const std::map<int32_t, int64_t>& offsets);

 private:
  const std::string topic_;
  std::set<int32_t> partitions_;
  Handle handle_;
};

// Connections to the brokers, which fetchers share. Thread-safe.
class Client {
 public:
  explicit Client(const Source& source);

 private:
  friend class Fetcher;

  Handle handle_;
  std::unique_ptr<rd_kafka_topic_s, void (*)(rd_kafka_topic_s*)> topic_;
};

// Reads one partition. A client, which it borrows, has one at a time for each. One thread at a
// time.
class Fetcher {
 public:
  struct Range {
    int64_t begin = 0;
    int64_t end = 0;
  };

  enum class State : uint8_t {
    kLost,     // It has no position, or one that the broker lacks. Only seek() ends this.
    kReading,  // It goes to kAtEnd once the broker has no more, and to kLost at an error.
    kAtEnd,    // It goes to kReading with the next message, and to kLost at an error.
  };

  Fetcher(Client& client, int32_t partition) : client_(client), partition_(partition) {}
  Fetcher(const Fetcher&) = delete;
  ~Fetcher();

  // The offsets that the partition has. Throws kUnavailable.
  Range range() const;

  void seek(int64_t offset);

  // Waits a moment for messages, and hands them to `take` in order. If that returns false, the rest
  // are dropped and the fetcher is lost. Throws kUnavailable with an error that the broker gave.
  void fetch(absl::FunctionRef<bool(const Message&)> take);

  State state() const { return state_; }

 private:
  void wake_client();

  Client& client_;
  const int32_t partition_;
  State state_ = State::kLost;
  bool is_started_ = false;
  bool has_taken_ = false;  // Whether a message has come since the queue was last empty.
};

}  // namespace tidecp::kafka
