#pragma once

#include "net/post_office.h"

namespace tidecp::net {

// Parcels of any size between the seats of one team. send() and receive() come from one task, with
// or without the lock, and throw kUnavailable once the team has ended. The rest need the lock.
class Mailbox {
 public:
  struct Outgoing {
    size_t seat;
    BytesView bytes;
  };

  Mailbox(PostOffice& office, TeamId team, std::vector<NodeId> members, Lane lane,
          std::function<Duration()> silence);
  Mailbox(const Mailbox&) = delete;
  ~Mailbox();  // With or without the lock.

  const std::vector<NodeId>& members() const { return members_; }
  size_t seat() const { return seat_; }

  // Takes the next step, in which this member sends these parcels and no others.
  Step send(const std::vector<Outgoing>& parcels);
  Step send_to_each(std::span<const size_t> seats, BytesView bytes);

  // The same for a step in which all members send much. It may be throttled.
  Step send_in_bulk(const std::vector<Outgoing>& parcels);

  // The step that the next send() will take.
  Step next_step() const { return next_step_; }

  // What those seats sent here in `step`, in the same order.
  std::vector<Bytes> receive(Step step, const std::vector<size_t>& seats);

  void dial(std::span<const size_t> seats);

  // Its time until it next receives is spent for others, and counts as waiting.
  void note_relaying() { is_relaying_ = true; }

  // A step of a broadcast: sends the value to these seats, with the time, or takes it from that.
  void pass_on(std::span<const size_t> seats, Bytes& value);
  Bytes take_from(size_t seat);

  // The most that take_from() has returned later than it could have, since this was last called.
  Duration take_waking();

  void abandon() { box_->end("this node gave it up"); }
  bool ended() const { return box_->ended.has_value(); }
  std::optional<NodeId> suspect() const { return suspect_; }
  void note_idle() { resumed_at_ = env_.now(); }
  void count_work_apart() { is_apart_ = true; }
  void allow_throttling() { may_throttle_ = true; }
  Duration waited() const { return waited_; }
  void note_wait(Duration waited) {
    waited_ += waited;
    resumed_at_ += waited;
  }

 private:
  Duration ping_gap() const;
  struct Transfer {
    NodeId to;
    BytesView rest;
    uint32_t chunks = 0;

    size_t next_bytes(size_t chunk_bytes) const { return std::min(rest.size(), chunk_bytes); }
    bool done() const { return chunks > 0 && rest.empty(); }
  };

  StreamId stream_to(NodeId peer) const { return {team_.attempt, peer, lane_}; }
  void wait_for_room(const std::vector<Transfer>& transfers, size_t chunk_bytes);
  Step send(const std::vector<Outgoing>& parcels, bool may_throttle);
  bool send_chunks(Step step, std::span<Transfer> transfers, size_t chunk_bytes);
  bool send_throttled_chunks(Step step, std::span<Transfer> transfers);
  void watch(Step step, absl::FunctionRef<bool()> ready);
  void ping_awaited();
  void throw_if_ended() const;

  PostOffice& office_;
  Env& env_;
  const TeamId team_;
  const std::vector<NodeId> members_;
  const size_t seat_;
  const Lane lane_;
  std::function<Duration()> silence_;
  const std::shared_ptr<Box> box_;
  Step next_step_ = 0;
  std::optional<NodeId> suspect_;
  Duration waited_{};
  Time resumed_at_ = env_.now();
  // By seat, when a value that left there at time zero could have been taken here at the earliest,
  // and as of when. The two clocks have nothing in common.
  absl::flat_hash_map<size_t, std::pair<Duration, Time>> quickest_;
  Duration waking_{};
  bool is_relaying_ = false;
  bool is_apart_ = false;
  bool may_throttle_ = false;
};

}  // namespace tidecp::net
