#pragma once

#include <condition_variable>
#include <mutex>
#include <string>

#include "base/standing_line.h"

namespace tidecp::serve {

// An amount of something, such as memory, that requests share. Thread-safe.
class Budget {
 public:
  // A request's share, which starts empty. It borrows the budget.
  class Lease {
   public:
    explicit Lease(Budget& budget) : budget_(budget) {}
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() { settle(0); }

    // Waits for some room, and may overdraw the budget. Throws kUnavailable if none comes: never
    // kBusy, because a request that has not been read may be the resend of an admitted batch.
    void grow_to(size_t amount);

    // The same, but it returns false once the line is out of patience. The request has already
    // waited so long in other lines.
    bool grow_in_turn(size_t amount, Duration waited);

    // Sets the share to what is really in use, even if that overdraws the budget.
    void settle(size_t amount);

   private:
    bool grow_within(std::unique_lock<std::mutex>& lock, Duration patience, size_t amount);

    Budget& budget_;
    size_t amount_ = 0;
  };

  // `holders` completes the error "this node is busy with too many ...".
  Budget(std::string holders, size_t capacity, Duration patience)
      : holders_(std::move(holders)), capacity_(capacity), patience_(patience) {}

  size_t capacity() const { return capacity_; }

 private:
  const std::string holders_;
  const size_t capacity_;
  const Duration patience_;
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t used_ = 0;
  StandingLine line_;
};

}  // namespace tidecp::serve
