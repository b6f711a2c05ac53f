#pragma once

#include <atomic>
#include <memory>

namespace tidecp {

// Marks the calling thread's work as what the next version waits for, whenever the flag is set. Its
// parallel loops then have helpers of their own, at the usual priority. So they queue behind no
// survey or save, and the rounds' loops do not queue behind them.
class UrgentWork {
 public:
  using Flag = std::shared_ptr<std::atomic<bool>>;

  explicit UrgentWork(Flag flag = std::make_shared<std::atomic<bool>>(true));
  UrgentWork(const UrgentWork&) = delete;
  ~UrgentWork();
};

}  // namespace tidecp
