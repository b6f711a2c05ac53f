#include "base/parallel.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <exception>
#include <memory>
#include <mutex>

#include "base/spill.h"
#include "base/urgent_work.h"

namespace tidecp {
namespace {

constexpr int kBackgroundNice = 5;

std::atomic<int> threads = 1;
std::atomic<bool> hurried = true;
thread_local bool in_background = false;
thread_local bool in_loop = false;
thread_local UrgentWork::Flag urgent;

// The clocks of the background threads that are alive, and the time of those that have ended.
class BackgroundClock {
 public:
  BackgroundClock() {
    pthread_getcpuclockid(pthread_self(), &id_);
    const std::scoped_lock lock(mutex);
    alive.push_back(id_);
  }
  BackgroundClock(const BackgroundClock&) = delete;
  ~BackgroundClock() {
    const std::scoped_lock lock(mutex);
    ended_seconds += read(id_);
    std::erase(alive, id_);
  }

  static double total_seconds() {
    const std::scoped_lock lock(mutex);
    double seconds = ended_seconds;
    for (const clockid_t id : alive) seconds += read(id);
    return seconds;
  }

 private:
  static double read(clockid_t id) {
    timespec time{};
    clock_gettime(id, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
  }

  static inline std::mutex mutex;
  static inline std::vector<clockid_t> alive;
  static inline double ended_seconds = 0;
  clockid_t id_ = 0;
};

void count_as_background() { thread_local const BackgroundClock clock; }

// Helpers that start after the last item was taken find nothing to do, so only `Loop` itself has
// to outlive the call.
struct Loop {
  Loop(size_t items, absl::FunctionRef<void(size_t, int)> body) : items(items), body(body) {}

  void work(int slot) {
    in_loop = true;
    for (size_t item = next++; item < items; item = next++) {
      try {
        spill::trim();
        body(item, slot);
      } catch (...) {
        std::call_once(failed, [this] { failure = std::current_exception(); });
        // Each of the others might wait as long to fail, as when a file cannot be fetched.
        done += items - std::min(next.exchange(items), items);
      }
      if (++done == items) done.notify_one();
    }
    in_loop = false;
  }

  const size_t items;
  const absl::FunctionRef<void(size_t, int)> body;
  std::atomic<size_t> next = 0;
  std::atomic<size_t> done = 0;
  std::once_flag failed;
  std::exception_ptr failure;
};

enum class Helpers : uint8_t { kForeground, kUrgent, kBackground, kIdle };

// Any other thread that wakes takes the processor from this one at once, which no niceness ensures.
// It must hold no lock that they need, so this is not for a task's own thread.
void enter_idle_class() {
  if (in_background) return;
  enter_background();
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
}

// A thread cannot take back its priority, so each kind has a pool of its own. Waking a thread costs
// tens of microseconds, so each helper calls the next two only if it finds items left.
template <Helpers kKind>
void add_helper(const std::shared_ptr<Loop>& loop, int slots, int slot = 1) {
  static auto* pool = new boost::asio::thread_pool(threads - 1);
  boost::asio::post(*pool, [loop, slots, slot] {
    if (kKind == Helpers::kUrgent) count_as_background();
    if (kKind == Helpers::kBackground) enter_background();
    if (kKind == Helpers::kIdle) enter_idle_class();
    for (int next = 2 * slot; next < std::min(2 * slot + 2, slots); ++next) {
      if (loop->next + 1 < loop->items) add_helper<kKind>(loop, slots, next);
    }
    loop->work(slot);
  });
}

void run_loop(size_t items, bool hurry, absl::FunctionRef<void(size_t, int)> body) {
  const int slots = in_loop ? 1 : static_cast<int>(std::min<size_t>(threads, items));
  if (slots <= 1) {
    for (size_t item = 0; item < items; ++item) {
      spill::trim();
      body(item, 0);
    }
    return;
  }
  const auto loop = std::make_shared<Loop>(items, body);
  if (urgent && *urgent) {
    add_helper<Helpers::kUrgent>(loop, slots);
  } else if (!in_background) {
    add_helper<Helpers::kForeground>(loop, slots);
  } else if (hurry) {
    add_helper<Helpers::kBackground>(loop, slots);
  } else {
    add_helper<Helpers::kIdle>(loop, slots);
  }
  loop->work(0);
  for (size_t done = loop->done; done < items; done = loop->done) loop->done.wait(done);
  if (loop->failure) std::rethrow_exception(loop->failure);
}

}  // namespace

void set_thread_count(int count) { threads = std::max(count, 1); }

int thread_count() { return threads; }

int threads_at_hand() { return in_loop ? 1 : thread_count(); }

void enter_background() {
  if (std::exchange(in_background, true)) return;
  count_as_background();
  // From the main thread's value, since a pool's thread inherits one that is raised already.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kBackgroundNice);
}

UrgentWork::UrgentWork(Flag flag) { urgent = std::move(flag); }

UrgentWork::~UrgentWork() { urgent.reset(); }

void hurry_background(bool hurry) { hurried = hurry; }

double background_cpu_seconds() { return BackgroundClock::total_seconds(); }

void parallel_for(size_t items, absl::FunctionRef<void(size_t, int)> body) {
  run_loop(items, hurried, body);
}

void parallel_for_locking(size_t items, absl::FunctionRef<void(size_t, int)> body) {
  run_loop(items, true, body);
}

}  // namespace tidecp
