#pragma once

#include "env/env.h"

namespace tidecp::engine {

// The fit's uncertainty goes on rising while a full refresh runs. This tells when one must start
// in order to end before that closes the gate.
class LeadTime {
 public:
  void note_uncertainty(Time now, double uncertainty);
  void note_full_refresh(Duration took) { took_ = took; }

  bool is_up() const;

 private:
  Duration took_{};
  Time at_;
  double uncertainty_ = 0;
  double slope_ = 0;  // Its rise in a second, of late.
};

}  // namespace tidecp::engine
