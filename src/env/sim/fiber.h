#pragma once

#include <boost/context/fiber.hpp>
#include <functional>

namespace tidecp::sim {

// A function that runs on a pooled stack of its own. It stays on one thread, must not throw, and
// must have returned before the Fiber is destroyed.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;

  // From outside: runs the body until it suspends or returns.
  void resume();
  bool finished() const { return !inside_; }

  // From inside: goes back to whoever resumed.
  void suspend();

 private:
  // The C++ runtime keeps this for each thread, and a fiber needs its own (Itanium ABI, 2.2.2).
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  struct Extent {
    const void* bottom = nullptr;
    size_t size = 0;
  };

  void swap_exceptions();

  std::function<void()> body_;
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Exceptions exceptions_;
  Extent stack_;  // The two extents are for AddressSanitizer.
  Extent outer_stack_;
};

}  // namespace tidecp::sim
