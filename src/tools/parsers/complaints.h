#pragma once

#include <functional>
#include <string>
#include <vector>

namespace tidecp::parsers {

// Tells of a log's broken rows. They wait for a good row, since a file with none gets one error
// instead.
class Complaints {
 public:
  using Listener = std::function<void(uint64_t line, std::string_view fault)>;
  using Complaint = std::pair<uint64_t, std::string>;

  explicit Complaints(Listener listener) : listener_(std::move(listener)) {}

  void add(uint64_t line, std::string_view fault) { last_ = held_.emplace_back(line, fault); }

  void flush() {
    for (const auto& [line, fault] : held_) {
      if (listener_) listener_(line, fault);
    }
    held_.clear();
  }

  const Complaint& last() const { return last_; }

 private:
  Listener listener_;
  std::vector<Complaint> held_;
  Complaint last_;
};

}  // namespace tidecp::parsers
