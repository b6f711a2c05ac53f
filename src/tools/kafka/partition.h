#pragma once

#include <atomic>
#include <future>

#include "tools/kafka/lookout.h"
#include "tools/kafka/stream.h"
#include "tools/kafka/topic.h"

namespace tidecp::kafka {

// A thread that carries one partition to the cluster. Borrows what it is given.
class Partition {
 public:
  // What the thread is to do. It only moves down this list.
  enum class Order : uint8_t {
    kCarry,
    kFinish,  // Send what has been read, and end.
    kDrop,    // End as soon as no request is under way.
  };

  Partition(const Source& source, const Run& run, Placement& placement, Lookout& lookout,
            Client& client, int32_t number);
  Partition(const Partition&) = delete;
  ~Partition();

  void tell(Order order) { order_ = std::max(order_.load(), order); }

  // Throws what the thread has failed with. Not to be called again once it has returned true.
  bool has_ended();

  // The offset of the first message that the cluster lacks, or -1 while that is unknown.
  int64_t next_offset() const { return next_offset_; }

  // Whether no node of the cluster answers.
  bool is_cut_off() const { return is_cut_off_; }

  // Whether a run has ever had a flow from it, and whether this one has reached its end.
  bool had_flows() const { return had_flows_; }
  bool has_caught_up() const { return has_caught_up_; }

  Stream::Progress progress() const { return {flow_rows_, other_rows_, broken_since_}; }

 private:
  void work();
  void carry();
  void watch_topic();
  void ask_cluster();
  void outlast(absl::FunctionRef<void()> step);
  void say(std::string_view what) const;
  void complain(int64_t offset, std::string_view fault);
  void meet_gap(const std::string& what) const;

  const Source& source_;
  const Run& run_;
  Placement& placement_;
  Lookout& lookout_;
  Client& client_;
  const int32_t number_;
  std::atomic<Order> order_ = Order::kCarry;
  std::atomic<int64_t> next_offset_ = -1;
  std::atomic<bool> is_cut_off_ = false;
  std::atomic<bool> had_flows_ = false;
  std::atomic<bool> has_caught_up_ = false;
  std::atomic<uint64_t> flow_rows_ = 0;
  std::atomic<uint64_t> other_rows_ = 0;
  std::atomic<uint64_t> broken_since_ = 0;

  std::optional<Cursor> first_;  // It also serves after a restore to a time with no cursor.
  int32_t partitions_ = 0;       // How many the topic had at `last_watch_`.
  Time last_watch_;
  Time last_question_;  // When it last asked whether the cluster answers.
  uint64_t faults_ = 0;
  Time last_complaint_;
  Time last_wait_;  // When the thread last said that it waits.

  std::future<void> thread_;
};

}  // namespace tidecp::kafka
