#pragma once

// All that is asked of librdkafka.

#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <optional>
#include <set>

#include "base/types.h"
#include "tools/kafka/cursor.h"
#include "tools/kafka/settings.h"

struct rd_kafka_s;
struct rd_kafka_queue_s;
struct rd_kafka_topic_s;

namespace tidecp::kafka {

using Handle = std::unique_ptr<rd_kafka_s, void (*)(rd_kafka_s*)>;

// The partitions that the common producers choose for a key: librdkafka, Java's and Sarama.
std::array<int32_t, 3> usual_partitions(std::string_view key, int32_t partitions);

// A member of a consumer group. The group only deals out partitions: the member fetches nothing, so
// it stays in the group however long the cluster holds the fetchers up. One thread at a time.
class Group {
 public:
  // Throws kInvalid for bad settings.
  Group(const Source& source, const std::string& name);
  Group(const Group&) = delete;
  ~Group();

  // Waits for news for up to `timeout`, and returns the partitions that are now this member's.
  // Throws kInvalid if the brokers refuse it.
  const std::set<int32_t>& poll(Duration timeout);

  // The last error since it began to wait for its share of the partitions. Empty while it has that.
  const std::string& obstacle() const { return news_.obstacle; }
  bool has_share() const { return news_.has_share; }

  // Leaves the group, or joins it again. Meanwhile poll() returns the partitions that it had.
  void set_member(bool is_member);

  // Tells the brokers these offsets, for the tools that show a group's lag. They are never read.
  void commit(const std::map<int32_t, int64_t>& offsets);

 private:
  // What librdkafka's callbacks have told. They run only inside calls to the group.
  struct News {
    std::set<int32_t> partitions;
    bool has_share = false;
    std::string obstacle;
    std::string refusal;

    void note_error(int error, const char* text);
  };

  static Handle new_member(const Source& source, const std::string& name, News& news);

  const std::string topic_;
  const std::string name_;
  News news_;
  Handle handle_;
  bool is_member_ = false;
};

// Connections to the brokers, which fetchers share. Its calls and theirs throw kInvalid if the
// brokers deny them the topic. Thread-safe.
class Client {
 public:
  explicit Client(Source source);

  // How many partitions the topic has. Throws kUnavailable.
  int32_t partitions() const;

  // Other connections, which also give the messages of aborted transactions.
  Client with_aborted() const;

 private:
  friend class Fetcher;

  Source source_;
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

  // What comes next in the partition.
  struct Item {
    enum class Kind : uint8_t {
      kMessage,
      kEnd,     // The broker has no more for now.
      kDamage,  // A batch cannot be read. The fetcher is then lost.
    };

    Kind kind = Kind::kMessage;
    Message message;      // The others have only an offset, and damage its cause as the payload.
    int64_t markers = 0;  // So many offsets since the item before hold the ends of transactions.
    int32_t broker = -1;  // The one that sent a message.
  };

  static constexpr Duration kWait = 100ms;

  Fetcher(Client& client, int32_t partition) : client_(client), partition_(partition) {}
  Fetcher(const Fetcher&) = delete;
  ~Fetcher() { stop(); }

  // The offsets that the partition has. Throws kUnavailable.
  Range range() const;

  void seek(int64_t offset);

  // Waits up to kWait for items, and hands them to `take` in order. If that returns false, the rest
  // are dropped and the fetcher is lost. Throws kUnavailable with an error that the broker gave.
  void fetch(absl::FunctionRef<bool(const Item&)> take);

  // Hands the items from `offset` on to `take`, until that returns false or has had one that is no
  // message. The fetcher is then lost. Throws kUnavailable.
  void scan(int64_t offset, absl::FunctionRef<bool(const Item&)> take);

  // Whether it has no position, or one that the broker lacks. Only seek() ends this.
  bool is_lost() const { return !incoming_; }

 private:
  using Queue = std::unique_ptr<rd_kafka_queue_s, void (*)(rd_kafka_queue_s*)>;

  void stop();
  bool refill();
  bool has_caught_up() const;

  Client& client_;
  const int32_t partition_;

  // librdkafka drops a transaction's marker as it leaves a queue. Nothing is added to `held_` while
  // it is read, so its length shows how many were dropped.
  Queue incoming_{nullptr, nullptr};
  Queue held_{nullptr, nullptr};
  std::optional<int64_t> sought_;  // The offset of a seek that nothing has come for.
  int64_t markers_ = 0;
  int64_t next_ = 0;        // The offset behind the last message.
  bool has_taken_ = false;  // Whether a message has come since the client was last woken.
};

}  // namespace tidecp::kafka
