#include "testing/fuzz/freezer.h"

#include <semaphore.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/error.h"

// libFuzzer's counters, one for each edge. Both are null in a build without them.
// NOLINTBEGIN(bugprone-reserved-identifier): the linker fixes the names.
extern "C" [[gnu::weak]] char __start___sancov_cntrs[];
extern "C" [[gnu::weak]] char __stop___sancov_cntrs[];
// NOLINTEND(bugprone-reserved-identifier)

namespace tidecp::fuzz {
namespace {

constexpr unsigned kMostSeconds = 15;

size_t count_edges() { return __stop___sancov_cntrs - __start___sancov_cntrs; }

void* share(size_t bytes) {
  void* shared = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "there is memory to share");
  return shared;
}

// Returns 0 in the child, which ends with its parent.
pid_t spawn() {
  const pid_t parent = getpid();
  const pid_t child = fork();
  check(child >= 0, "there is room for another process");
  if (child == 0 && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) _exit(1);
  return child;
}

void await(sem_t& semaphore) {
  while (sem_wait(&semaphore) != 0) check(errno == EINTR, "a semaphore can be waited for");
}

}  // namespace

struct Freezer::Board {
  std::array<sem_t, 2000> thawed;
  sem_t ended;
  int status;
  size_t input_bytes;
  std::array<char, 1 << 20> input;
  std::array<char, 1 << 22> counters;
};

Freezer::Freezer() : board_(*new(share(sizeof(Board))) Board) {
  check(count_edges() <= board_.counters.size(), "there is room for the counters");
  sem_init(&board_.ended, 1, 0);
  for (sem_t& semaphore : board_.thawed) sem_init(&semaphore, 1, 0);
}

std::optional<BytesView> Freezer::freeze() {
  sem_t& thawed = board_.thawed.at(moments_++);
  if (spawn() != 0) return std::nullopt;
  if (count_edges() > 0) std::memset(__start___sancov_cntrs, 0, count_edges());
  for (;; sem_post(&board_.ended)) {
    await(thawed);
    const pid_t copy = spawn();
    if (copy == 0) break;
    waitpid(copy, &board_.status, 0);
  }
  alarm(kMostSeconds);
  return BytesView(board_.input.data(), board_.input_bytes);
}

void Freezer::finish() {
  if (count_edges() > 0) std::memcpy(board_.counters.data(), __start___sancov_cntrs, count_edges());
  _exit(0);
}

void Freezer::thaw(size_t moment, BytesView input) {
  check(moment < moments_, "that moment was frozen");
  board_.input_bytes = input.copy(board_.input.data(), board_.input.size());
  sem_post(&board_.thawed[moment]);
  await(board_.ended);
  check(board_.status == 0, "a thawed copy comes to its finish");
  if (count_edges() > 0) std::memcpy(__start___sancov_cntrs, board_.counters.data(), count_edges());
}

}  // namespace tidecp::fuzz
