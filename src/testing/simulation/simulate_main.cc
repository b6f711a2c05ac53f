// Runs a range of seeds in parallel processes, or replays one with its log.

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "testing/simulation/trial.h"

namespace tidecp::simulation {
namespace {

// Of processor time, since a busy machine may give a job little.
constexpr itimerval kMostForOneSeed{.it_interval = {}, .it_value = {.tv_sec = 600, .tv_usec = 0}};
constexpr unsigned kMostIdleSeconds = 120;
constexpr size_t kMostJobs = 256;

struct Settings {
  uint64_t first = 1;
  uint64_t seeds = 1;
  size_t jobs = std::thread::hardware_concurrency();
  std::optional<NodeId> nodes;
  std::optional<int64_t> seconds;
  bool marks = false;
  bool history = false;
};

// In memory that all the processes share.
struct Board {
  std::atomic<uint64_t> taken = 0;
  std::atomic<uint64_t> passed = 0;
  std::atomic<uint64_t> failed = 0;
  std::atomic<uint64_t> simulated_seconds = 0;
  std::array<uint64_t, kMostJobs> running{};
};

void play(const Settings& settings, uint64_t seed, Board& board, Marks& seeds_by_mark) {
  Plan plan(seed);
  plan.nodes = settings.nodes.value_or(plan.nodes);
  if (settings.history) plan.keep_history();
  Trial trial(plan, settings.seeds == 1);
  try {
    trial.play();
    ++board.passed;
  } catch (const std::exception& violation) {
    fmt::print("seed {} ({} nodes) at {:.1f} s: {}\n", seed, plan.nodes,
               to_seconds(trial.cluster.now().time_since_epoch()), violation.what());
    ++board.failed;
  }
  board.simulated_seconds += trial.cluster.now().time_since_epoch() / 1s;
  for (const auto& [mark, count] : trial.cluster.marks()) ++seeds_by_mark[mark];
}

// All tasks share one thread. So if one is suspended while it holds a real mutex, the next that
// wants it sleeps for ever, and uses no processor time.
void end_if_idle(int /*signal*/) {
  static std::optional<Duration> before;
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  const Duration now = used.tv_sec * 1s + used.tv_nsec * 1ns;
  if (before && now - *before < 10ms) abort();
  before = now;
  alarm(kMostIdleSeconds);
}

void work(const Settings& settings, size_t job, Board& board, Time deadline) {
  Marks seeds_by_mark;
  signal(SIGALRM, end_if_idle);
  end_if_idle(0);
  while (std::chrono::steady_clock::now() < deadline) {
    const uint64_t offset = board.taken++;
    if (offset >= settings.seeds) break;
    setitimer(ITIMER_PROF, &kMostForOneSeed, nullptr);
    play(settings, board.running[job] = settings.first + offset, board, seeds_by_mark);
  }
  if (!settings.marks || job != 0) return;
  for (const auto& [mark, seeds] : seeds_by_mark) fmt::print("{:8} {}\n", seeds, mark);
}

int simulate(const Settings& settings) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  void* shared =
      mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "there is a page to share");
  Board& board = *new (shared) Board;
  const Time deadline =
      settings.seconds ? std::chrono::steady_clock::now() + *settings.seconds * 1s : kNever;

  std::map<pid_t, size_t> jobs;
  const auto start = [&](size_t job) {
    const pid_t child = fork();
    check(child >= 0, "there is room for another process");
    jobs[child] = job;
    if (child != 0) return;
    work(settings, job, board, deadline);
    _exit(0);
  };
  if (settings.seeds == 1) work(settings, 0, board, deadline);
  for (size_t job = 0; settings.seeds > 1 && job < settings.jobs; ++job) start(job);
  for (int status = 0; !jobs.empty();) {
    const size_t job = jobs.extract(wait(&status)).mapped();
    if (status == 0) continue;
    fmt::print("seed {} crashed or hung: status {}\n", board.running[job], status);
    ++board.failed;
    start(job);
  }
  fmt::print("{} seeds passed and {} failed, in {:.1f} simulated hours\n", board.passed.load(),
             board.failed.load(), board.simulated_seconds / 3600.0);
  return board.failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tidecp::simulation

int main(int argc, char** argv) {
  using namespace tidecp::simulation;
  Settings settings;
  CLI::App app("Simulates whole clusters under faults, and checks every promise");
  app.add_option("seed", settings.first, "The first seed");
  app.add_option("--seeds", settings.seeds, "How many to run; a single one prints its log");
  app.add_option("--jobs", settings.jobs, "Processes")->check(CLI::Range(size_t{1}, kMostJobs));
  app.add_option("--nodes", settings.nodes, "The cluster's size, in place of the seed's choice")
      ->check(CLI::Range(1U, tidecp::kMaxNodes / 2));
  app.add_option("--seconds", settings.seconds, "Start no seed after this long");
  app.add_flag("--history", settings.history, "Give every cluster a window and a history");
  app.add_flag("--marks", settings.marks,
               "Count the first job's seeds that reached each rare event");
  CLI11_PARSE(app, argc, argv);
  return simulate(settings);
}
