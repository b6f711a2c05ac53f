#include "base/parallel.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <exception>
#include <limits>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/parallel_teams.h"
#include "base/pool.h"
#include "base/spill.h"
#include "base/urgent_work.h"

namespace tidecp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kBackgroundNice = 5;

// How readily a loop calls helpers. Each costs a wake and starts with cold caches, so a loop on 32
// threads takes more processor time than on 4. See journal/threads-of-a-refresh.md.
struct Haste {
  std::chrono::microseconds work_each;  // The least that is worth a thread.
  int unmeasured_threads;               // The most before any item has been timed.
};
constexpr Haste kUrgentHaste{std::chrono::milliseconds(1), std::numeric_limits<int>::max()};
constexpr Haste kForegroundHaste{std::chrono::milliseconds(2), 4};
constexpr Haste kBackgroundHaste{std::chrono::milliseconds(20), 4};

std::atomic<int> threads = 1;
std::atomic<bool> hurried = true;
thread_local bool in_background = false;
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

// Whose work a loop is.
struct Origin {
  UrgentWork::Flag urgent;
  bool is_background;

  bool is_urgent() const { return urgent && *urgent; }
  const Haste& haste() const {
    if (is_urgent()) return kUrgentHaste;
    return is_background ? kBackgroundHaste : kForegroundHaste;
  }
};

// Helpers that start after the last item was taken find nothing to do, so only `Loop` itself has
// to outlive the call.
struct Loop {
  const size_t items;
  const absl::FunctionRef<void(size_t, int)> body;
  const int slots;
  const int threads_each;  // For the loops that the body starts.
  const Origin origin;
  const Cores cores;  // Each slot has a part of them.
  Pool& pool;
  std::atomic<int> called = 1;  // The slots that have been given out.
  std::atomic<size_t> next = 0;
  std::atomic<size_t> done = 0;
  std::once_flag failed;
  std::exception_ptr failure;
};

// The innermost loop at which this thread works.
thread_local struct Place {
  const Loop* loop = nullptr;
  int slot = 0;
} place;

void work(const std::shared_ptr<Loop>& loop, int slot);

// Wakes up to `calls` more helpers, by the time that this thread has taken for its `timed` items.
void call_helpers(const std::shared_ptr<Loop>& loop, int calls, Clock::time_point start,
                  size_t timed) {
  if (loop->called >= loop->slots) return;
  const Haste& haste = loop->origin.haste();
  const size_t left = loop->items - std::min<size_t>(loop->next, loop->items);
  const int64_t wanted = timed == 0 ? haste.unmeasured_threads
                                    : (Clock::now() - start) / timed * left / haste.work_each;
  for (calls = std::min<size_t>(calls, left); calls > 0 && loop->called < wanted; --calls) {
    const int slot = loop->called++;
    if (slot >= loop->slots) return;
    loop->pool.run(loop->cores.part(slot, loop->slots), [loop, slot] { work(loop, slot); });
  }
}

void work(const std::shared_ptr<Loop>& loop, int slot) {
  const Place outer = std::exchange(place, {loop.get(), slot});
  const size_t items = loop->items;
  const Clock::time_point start = Clock::now();
  for (size_t item = loop->next++, timed = 0; item < items; item = loop->next++, ++timed) {
    try {
      // Helpers wake each other along a tree. A short loop has ended before the first one wakes.
      call_helpers(loop, slot == 0 && timed == 0 ? 1 : 2, start, timed);
      spill::trim();
      loop->body(item, slot);
    } catch (...) {
      std::call_once(loop->failed, [&] { loop->failure = std::current_exception(); });
      // Each of the others might wait as long to fail, as when a file cannot be fetched.
      loop->done += items - std::min(loop->next.exchange(items), items);
    }
    if (++loop->done == items) loop->done.notify_one();
  }
  place = outer;
}

// Any other thread that wakes takes the processor from this one at once, which no niceness ensures.
// It must hold no lock that they need, so this is not for a task's own thread.
void enter_idle_class() {
  enter_background();
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
}

// A thread cannot take back its priority, so each kind has a pool of its own.
template <void (*kPrepare)()>
Pool& pool_with() {
  static auto* pool = new Pool(threads - 1, kPrepare);
  return *pool;
}

void stay_in_foreground() {}

Pool& pool_for(const Origin& origin, bool hurry) {
  if (origin.is_urgent()) return pool_with<count_as_background>();
  if (!origin.is_background) return pool_with<stay_in_foreground>();
  return hurry ? pool_with<enter_background>() : pool_with<enter_idle_class>();
}

enum class Nested : uint8_t { kSerial, kShared };

void run_loop(size_t items, bool hurry, Nested nested, absl::FunctionRef<void(size_t, int)> body) {
  const int slots = static_cast<int>(std::min<size_t>(threads_at_hand(), items));
  if (slots <= 1) {
    for (size_t item = 0; item < items; ++item) {
      spill::trim();
      body(item, 0);
    }
    return;
  }
  const Loop* const outer = place.loop;
  const Origin origin = outer != nullptr ? outer->origin : Origin{urgent, in_background};
  const std::shared_ptr<Loop> loop(
      new Loop{.items = items,
               .body = body,
               .slots = slots,
               .threads_each = nested == Nested::kShared ? threads_at_hand() / slots : 1,
               .origin = origin,
               .cores = outer != nullptr ? outer->cores.part(place.slot, outer->slots).from_here()
                                         : Cores::allowed().from_here(),
               .pool = pool_for(origin, hurry)});
  work(loop, 0);
  for (size_t done = loop->done; done < items; done = loop->done) loop->done.wait(done);
  if (loop->failure) std::rethrow_exception(loop->failure);
}

}  // namespace

void set_thread_count(int count) { threads = std::max(count, 1); }

int thread_count() { return threads; }

int threads_at_hand() { return place.loop != nullptr ? place.loop->threads_each : thread_count(); }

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
  run_loop(items, hurried, Nested::kSerial, body);
}

void parallel_teams(size_t items, absl::FunctionRef<void(size_t, int)> body) {
  run_loop(items, hurried, Nested::kShared, body);
}

void parallel_for_locking(size_t items, absl::FunctionRef<void(size_t, int)> body) {
  run_loop(items, true, Nested::kSerial, body);
}

}  // namespace tidecp
