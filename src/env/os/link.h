#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "env/os/connection.h"
#include "env/os/transmissions.h"
#include "env/os/whereabouts.h"

namespace tidecp::os {

// The refusals of a caller whose place another machine has. That one's address follows.
inline constexpr std::string_view kOriginalRuns = "the caller's original is running at ";
inline constexpr std::string_view kOriginalMoved = "the caller's original has moved to ";
inline constexpr std::string_view kReplaced = " has been replaced by the machine at ";

// The sending end of one lane to one peer. It dials when it has something to send, and drops what
// is queued whenever a dial or its connection fails. Any thread may use it. Destroy it only once
// `context` has stopped.
class Link {
 public:
  // A peer that answers nothing gets `grace` more than usual before messages are dropped.
  Link(asio::io_context& context, const Identity& identity, NodeId peer, Lane lane, Duration grace,
       Whereabouts::LookUp look_up = Whereabouts::ask_system);

  // Queues the message, or drops it if too much is queued. If it returns true, the caller must call
  // flush() soon. That writes a little on the calling thread, and leaves more to the lane's.
  bool push(Bytes message);
  void flush();
  size_t queued_bytes() const { return queued_bytes_; }
  Time refused_at() const { return refused_at_; }
  Time told_of_original_at() const { return told_of_original_at_; }

  // Dials once, if there is no connection, even with nothing to send.
  void open();

  // Sets where the next dial goes, and ends any wait before it. A connection to another address
  // ends, as does a dial under way, since the machine there may no longer be the peer.
  void set_address(const std::string& address);

  // Adds those since the last call to `total`.
  void take_transmissions(Transmissions& total);

  // Nothing while there is no connection.
  std::optional<PacketCounts> packet_counts();

  // It is called on the context's thread. Set it before the first message.
  std::function<void(Drop)> on_drop = [](Drop) {};

 private:
  // Bytes that were sealed for a connection, and how many they were in the queue.
  struct Batch {
    std::shared_ptr<Connection> connection;
    std::vector<Bytes> sealed;
    size_t bytes = 0;
  };

  void enqueue(BytesView bytes);
  bool stop_if_idle();
  Batch take_batch();

  // These run on the context's thread.
  awaitable<void> pump(Batch batch);
  awaitable<void> dial();
  awaitable<void> connect();
  bool has_moved();
  awaitable<void> greet(Connection& connection);
  awaitable<void> watch(std::shared_ptr<Connection> connection);
  void note_break();
  bool disconnect();

  asio::io_context& context_;
  const Identity& identity_;
  const NodeId peer_;
  const Lane lane_;
  const Duration grace_;
  const Whereabouts::LookUp look_up_;
  std::atomic<bool> has_overflowed_ = false;  // And `on_drop` has yet to hear of it.
  std::atomic<Time> refused_at_ = Time::min();
  std::atomic<Time> told_of_original_at_ = Time::min();

  std::mutex mutex_;  // Guards this group.
  std::string address_;
  std::deque<Bytes> queue_;  // Small frames share a segment. A large message is its own.
  std::atomic<size_t> queued_bytes_ = 0;
  bool pumping_ = false;  // Some thread is writing the queue, or is about to.
  bool opening_ = false;
  std::shared_ptr<Connection> connection_;  // Only the context's thread changes it.
  TransmissionMeter meter_;                 // Of that connection.
  uint32_t breaks_ = 0;

  Whereabouts dialled_{"", look_up_};
  std::shared_ptr<Connection> dialling_;
  asio::steady_timer pause_;
  Duration backoff_{};
  std::string last_failure_;
  bool follows_break_ = false;  // Of the next dial.
};

}  // namespace tidecp::os
