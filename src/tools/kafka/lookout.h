#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <list>
#include <thread>

#include "tools/kafka/first_records.h"
#include "tools/kafka/placement.h"

namespace tidecp::kafka {

// Two routers on one path may have different partitions, and those may have different consumers. So
// each consumer also reads all partitions by itself, a little ahead of its own readers, and notes
// the records that may begin a connection. It starts at the first row that names a router. See
// journal/routers-in-different-partitions.md. Borrows what it is given. Thread-safe.
class Lookout {
 public:
  // One partition's use of it. One thread at a time.
  class Reader {
   public:
    // It waits only while `is_wanted` says so.
    Reader(Lookout& lookout, int32_t partition, int32_t partitions, std::function<bool()> is_wanted)
        : lookout_(lookout),
          partition_(partition),
          partitions_(partitions),
          is_wanted_(std::move(is_wanted)) {}
    Reader(const Reader&) = delete;
    ~Reader() { rest(); }

    // Tells the rows of a new message what other partitions have. Returns false if it has given up.
    bool compare(const Message& message, std::span<parsers::Row> rows);

    // It has no message for now, so no other reader waits for it.
    void rest();

    // Whether it has had to wait for the present since the last call, and so has caught up.
    bool take_is_current() { return std::exchange(is_current_, false); }

   private:
    bool await(int64_t time);

    Lookout& lookout_;
    const int32_t partition_;
    const int32_t partitions_;
    const std::function<bool()> is_wanted_;
    absl::flat_hash_set<uint16_t> copiers_;  // The observers that have had a copy.
    int64_t clear_until_ = INT64_MIN;        // All messages up to then are noted.
    uint64_t round_ = 0;
    bool has_joined_ = false;
    bool is_blind_ = false;  // Some partition could not be read.
    bool is_current_ = false;
  };

  Lookout(const Source& source, const Run& run, Placement& placement)
      : source_(source), run_(run), placement_(placement), records_(run.policy.first_records) {}
  ~Lookout();

 private:
  // How far one partition has been read.
  struct Tap {
    enum class State : uint8_t { kReading, kAtEnd, kUnreadable };

    int32_t partition = 0;
    State state = State::kReading;
    int64_t time = INT64_MIN;
    int64_t whole_at =
        INT64_MIN;  // It has read all that its broker had then, by this machine's clock.
    std::jthread thread;
  };

  void join(int32_t partitions, int64_t time);
  int64_t slowest() const;
  void note(std::span<const parsers::Row> rows, const Message& message, int32_t partition,
            int64_t& count);
  void watch(Tap& tap, const std::stop_token& stop);
  static int64_t find_start(Fetcher& fetcher, int64_t time);

  const Source& source_;
  const Run& run_;
  Placement& placement_;
  FirstRecords records_;
  std::optional<Client> client_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<int32_t, int64_t> positions_;  // The time of each busy reader's message.
  std::atomic<uint64_t> round_ = 0;       // It begins anew for a reader of earlier messages.
  int64_t from_ = INT64_MAX;              // It can serve the readers of this time or a later one.
  std::list<Tap> taps_;
};

}  // namespace tidecp::kafka
