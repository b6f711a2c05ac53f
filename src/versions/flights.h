#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "env/env.h"

namespace tidecp::versions {

// Makes each named value once, however many tasks ask meanwhile, and keeps the newest of them.
// An error reaches those that waited, and is not kept. Under the node's lock.
template <class Name, class Value>
class Flights {
 public:
  Flights(Env& env, size_t (*bytes_of)(const Value&), size_t most_bytes = 16 << 20)
      : env_(env), bytes_of_(bytes_of), most_bytes_(most_bytes) {}

  std::shared_ptr<const Value> get(const Name& name, absl::FunctionRef<Value()> make) {
    std::shared_ptr<Flight>& slot = flights_[name];
    const bool first = slot == nullptr;
    if (first) slot = std::make_shared<Flight>(Flight{env_.make_signal()});
    const std::shared_ptr<Flight> flight = slot;
    if (first) {
      try {
        flight->value = std::make_shared<const Value>(make());
        remember(name, kOverheadBytes + bytes_of_(*flight->value));
      } catch (const Error& error) {
        flight->error = error;
        flights_.erase(name);
      }
      flight->landed->notify();
    }
    flight->landed->wait_until(kNever, [&] { return flight->value || flight->error; });
    if (flight->error) throw Error(*flight->error);
    return flight->value;
  }

 private:
  static constexpr size_t kOverheadBytes = 1024;

  struct Flight {
    std::unique_ptr<Signal> landed;
    std::shared_ptr<const Value> value;
    std::optional<Error> error;
  };

  void remember(const Name& name, size_t bytes) {
    landed_.emplace_back(name, bytes);
    for (bytes_ += bytes; bytes_ > most_bytes_ && landed_.size() > 1; landed_.pop_front()) {
      bytes_ -= landed_.front().second;
      flights_.erase(landed_.front().first);
    }
  }

  Env& env_;
  size_t (*const bytes_of_)(const Value&);
  const size_t most_bytes_;
  std::map<Name, std::shared_ptr<Flight>> flights_;
  std::deque<std::pair<Name, size_t>> landed_;  // With their bytes, oldest first.
  size_t bytes_ = 0;
};

}  // namespace tidecp::versions
