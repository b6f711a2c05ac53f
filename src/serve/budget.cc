#include "serve/budget.h"

#include "base/error.h"

namespace tidecp::serve {

void Budget::Lease::grow_to(size_t amount) {
  std::unique_lock lock(budget_.mutex_);
  if (!grow_within(lock, budget_.patience_, amount)) {
    throw Error(Code::kUnavailable, "this node is busy with too many {}", budget_.holders_);
  }
}

bool Budget::Lease::grow_in_turn(size_t amount, Duration waited) {
  std::unique_lock lock(budget_.mutex_);
  const Time began = std::chrono::steady_clock::now();
  const bool has_grown = grow_within(lock, budget_.line_.patience(began) - waited, amount);
  const Time now = std::chrono::steady_clock::now();
  budget_.line_.note(now, waited + (now - began));
  return has_grown;
}

bool Budget::Lease::grow_within(std::unique_lock<std::mutex>& lock, Duration patience,
                                size_t amount) {
  if (amount <= amount_) return true;
  const auto fits = [&] { return budget_.used_ < budget_.capacity_; };
  if (!budget_.freed_.wait_for(lock, patience, fits)) return false;
  budget_.used_ += amount - amount_;
  amount_ = amount;
  return true;
}

void Budget::Lease::settle(size_t amount) {
  if (amount == amount_) return;
  const std::lock_guard lock(budget_.mutex_);
  budget_.used_ = budget_.used_ - amount_ + amount;
  if (amount < amount_) budget_.freed_.notify_all();
  amount_ = amount;
}

}  // namespace tidecp::serve
