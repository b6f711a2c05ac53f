#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/asio/steady_timer.hpp>
#include <list>
#include <string>

#include "serve/limits.h"
#include "serve/socket.h"

namespace tidecp::serve {

// An amount of something, such as memory or threads, that connections share. It is Budget's
// counterpart on the event loop, and only that thread may use it. Waiters are served in order,
// unless stalled clients hold up the line. Those that wait then may have stalled too, and each
// would hold its room for a second before that shows. So those go first that have sent all they
// have, and then the client that was last known to run.
class Quota {
 public:
  // One connection's share, which starts empty. It borrows the quota and the socket.
  class Lease {
   public:
    Lease(Quota& quota, Socket& client) : quota_(quota), client_(client) {}
    Lease(Quota& quota, const Lease& of_same_request)
        : quota_(quota), client_(of_same_request.client_), alive_at_(of_same_request.alive_at_) {}
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() { settle(0); }

    // Waits for room. Throws kUnavailable if none comes: never kBusy, because a request that has
    // not been read may be the resend of an admitted batch.
    awaitable<void> grow_to(size_t amount);

    // The same, but it returns false as soon as stalled clients hold up the line.
    awaitable<bool> grow_unless_stalled(size_t amount);

    // Sets the share to what is really in use, even if that overdraws the quota.
    void settle(size_t amount);

    // Says how much of a transfer is done, which tells how soon the share will be given back.
    void note_progress(size_t done, size_t total);

    // Says how much of a body is not read yet. Once that has arrived, the client cannot stall.
    void note_unread(size_t bytes) { unread_ = bytes; }

    // Says that the client has taken all that was sent to it.
    void note_alive() { alive_at_ = std::chrono::steady_clock::now(); }

    Duration waited() const { return waited_; }  // For room, in all.

   private:
    friend Quota;

    struct Mark {
      Time at = std::chrono::steady_clock::now();
      size_t done = 0;
    };

    awaitable<bool> grow(size_t amount, bool may_leave);

    // At the pace of the last second or two.
    double seconds_left(Time now) const;

    Quota& quota_;
    Socket& client_;
    Time alive_at_ = std::chrono::steady_clock::now();
    size_t amount_ = 0;
    Duration waited_{};
    size_t done_ = 0;
    size_t left_ = 0;
    Mark older_;
    Mark newer_;
    size_t unread_ = SIZE_MAX;
  };

  // `holders` completes the error "this node is busy with too many ...". Borrows the policy,
  // and `next`, which is a quota that its holders go on to wait for.
  Quota(std::string holders, size_t capacity, const ConnectionPolicy& policy,
        const Quota* next = nullptr)
      : holders_(std::move(holders)), capacity_(capacity), policy_(policy), next_(next) {}

  // While room is short, slow clients may hold only half of it. This expires the sockets of those
  // that are furthest from finishing. Call it a few times a second.
  void reclaim(Time now);

  // Ends the present waits as if their patience had run out.
  void dismiss_waiters();

 private:
  struct Waiter {
    Lease& lease;
    size_t amount;
    boost::asio::steady_timer wake;
    bool may_leave;  // It has another way if the line stalls.
    Time since = std::chrono::steady_clock::now();
    bool is_granted = false;
    bool has_arrived = false;
  };

  bool is_stalled() const { return std::chrono::steady_clock::now() <= stalled_until_; }
  void cut(Lease& lease, Time now);
  bool fits(const Lease& lease, size_t amount) const;
  void set(Lease& lease, size_t amount);
  std::list<Waiter*>::iterator next_waiter();
  void grant_waiters();
  const Waiter* first_prompt_waiter(Time now) const;  // One whose client is not slow.
  void dismiss_slow_waiters(Time now);
  bool is_far_behind(const Lease& lease, double seconds, Time now) const;
  bool must_give_way(const Lease& overdrawn, Time now) const;

  const std::string holders_;
  const size_t capacity_;
  const ConnectionPolicy& policy_;
  const Quota* const next_;
  size_t used_ = 0;
  absl::flat_hash_set<Lease*> leases_;  // Those that are not empty.
  std::list<Waiter*> waiters_;
  Time reclaimed_at_;
  Time stalled_until_;  // A little after a client last lost its room.

  // Bodies grow as they arrive, so half-read ones could fill the quota and wait for each other. To
  // prevent that, one lease at a time is not counted against the capacity, until it is given back.
  Lease* overdrawn_ = nullptr;
};

}  // namespace tidecp::serve
