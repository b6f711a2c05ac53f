#pragma once

#include <map>

#include "base/error.h"
#include "base/types.h"

namespace tidecp::forward {

// Logs each kind of failure at once, and again now and then for as long as it lasts.
class Warnings {
 public:
  void add(const std::string& about, const Error& error);

 private:
  std::map<std::string, Time> logged_at_;
};

}  // namespace tidecp::forward
