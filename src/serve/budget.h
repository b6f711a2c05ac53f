#pragma once

#include <condition_variable>
#include <mutex>
#include <string>

#include "base/types.h"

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

    // The same, but it returns false if none comes within that time.
    bool grow_within(Duration patience, size_t amount);

    // Sets the share to what is really in use, even if that overdraws the budget.
    void settle(size_t amount);

   private:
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
};

}  // namespace tidecp::serve
