#include "env/sim/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <atomic>
#include <vector>

#include "base/error.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#endif

namespace tidecp::sim {
namespace {

constexpr size_t kStackBytes = size_t{1} << 20;  // Only the pages that are touched cost memory.
constexpr size_t kGuardBytes = size_t{64} << 10;

// A guard costs two of the 65,530 mappings that Linux allows, so stacks past this many go without.
constexpr size_t kGuardedStacks = 24'000;

#if __has_feature(address_sanitizer)
void before_switch(void** saved, const void* bottom, size_t size) {
  __sanitizer_start_switch_fiber(saved, bottom, size);
}
void after_switch(void* saved, const void** bottom, size_t* size) {
  __sanitizer_finish_switch_fiber(saved, bottom, size);
}
void forget_frames(void* stack) { __asan_unpoison_memory_region(stack, kStackBytes); }
#else
void before_switch(void** /*saved*/, const void* /*bottom*/, size_t /*size*/) {}
void after_switch(void* /*saved*/, const void** /*bottom*/, size_t* /*size*/) {}
void forget_frames(void* /*stack*/) {}
#endif

// Outlives each world, so that later seeds map nothing.
class StackPool {
 public:
  ~StackPool() {
    for (char* stack : free_) munmap(stack, kStackBytes);
  }

  char* take() {
    if (free_.empty()) return map_stack();
    char* stack = free_.back();
    free_.pop_back();
    forget_frames(stack);
    return stack;
  }

  void give(char* stack) { free_.push_back(stack); }

 private:
  static char* map_stack() {
    static std::atomic<size_t> mapped = 0;
    void* stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    check(stack != MAP_FAILED, "there is room for another stack");
    madvise(stack, kStackBytes, MADV_NOHUGEPAGE);
    if (mapped++ < kGuardedStacks) mprotect(stack, kGuardBytes, PROT_NONE);
    return static_cast<char*>(stack);
  }

  std::vector<char*> free_;
};

thread_local StackPool pool;

// Boost.Context's allocator, for one stack that is already taken.
struct Lease {
  char* stack;

  boost::context::stack_context allocate() const { return {kStackBytes, stack + kStackBytes}; }
  void deallocate(boost::context::stack_context& /*context*/) const { pool.give(stack); }
};

}  // namespace

Fiber::Fiber(std::function<void()> body) : body_(std::move(body)) {
  const Lease lease{pool.take()};
  stack_ = {lease.stack, kStackBytes};
  inside_ = {std::allocator_arg, Lease(lease), [this](boost::context::fiber&& outside) {
               after_switch(nullptr, &outer_stack_.bottom, &outer_stack_.size);
               outside_ = std::move(outside);
               body_();
               return std::move(outside_);
             }};
}

void Fiber::resume() {
  void* saved = nullptr;
  swap_exceptions();
  before_switch(&saved, stack_.bottom, stack_.size);
  inside_ = std::move(inside_).resume();
  if (finished()) before_switch(nullptr, outer_stack_.bottom, outer_stack_.size);
  after_switch(saved, nullptr, nullptr);
  swap_exceptions();
}

void Fiber::suspend() {
  void* saved = nullptr;
  before_switch(&saved, outer_stack_.bottom, outer_stack_.size);
  outside_ = std::move(outside_).resume();
  after_switch(saved, &outer_stack_.bottom, &outer_stack_.size);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace tidecp::sim
