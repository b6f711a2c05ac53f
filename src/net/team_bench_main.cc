// Times a team's calls between real processes on loopback.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "env/os/credentials.h"
#include "env/os/real_env.h"
#include "env/os/scratch_folder.h"
#include "env/os/tls.h"
#include "net/teams.h"

namespace tidecp::net {
namespace {

struct Settings {
  NodeId nodes = 5;
  size_t part_bytes = 200;
  int repeats = 200;
  std::string call = "direct";
  bool tls = false;
};

// In memory that all the processes share.
struct Board {
  std::array<std::array<char, 32>, kMaxNodes> addresses{};
  std::atomic<NodeId> listening = 0;
  std::atomic<NodeId> finished = 0;
};

void meet(std::atomic<NodeId>& arrived, NodeId nodes) {
  for (++arrived; arrived < nodes;) std::this_thread::sleep_for(20ms);
}

void measure(Env& env, Team& team, const Settings& settings) {
  const auto call = [&] {
    if (settings.call == "sum") {
      std::vector<double> values(settings.part_bytes / sizeof(double));
      team.sum(values);
    } else {
      team.exchange(std::vector(team.size(), Bytes(settings.part_bytes, 'x')));
    }
  };
  for (int warm_up = 0; warm_up < 3; ++warm_up) call();
  const uint64_t first_byte = env.network().sent_bytes(Lane::kRound);
  const std::clock_t first_tick = std::clock();
  std::vector<Duration> times;
  for (int repeat = 0; repeat < settings.repeats; ++repeat) {
    const Time start = env.now();
    call();
    times.push_back(env.now() - start);
  }
  std::array<double, 2> totals = {double(std::clock() - first_tick) / CLOCKS_PER_SEC,
                                  double(env.network().sent_bytes(Lane::kRound) - first_byte)};
  team.sum(totals);
  if (!team.is_root()) return;
  std::ranges::sort(times);
  const double calls = double(settings.repeats) * settings.nodes;
  fmt::print("{} on {} nodes, parts of {} B: median {:.3f} ms; per node {:.3f} ms CPU, {:.0f} B\n",
             settings.call, settings.nodes, settings.part_bytes,
             1e3 * to_seconds(times[times.size() / 2]), 1e3 * totals[0] / calls, totals[1] / calls);
}

void run_node(NodeId self, const Settings& settings, const os::ScratchFolder& scratch,
              Board& board) {
  os::Options options{.self = self, .dir = scratch / std::to_string(self)};
  if (settings.tls) options.tls = std::make_shared<os::Tls>(scratch / "keys");
  os::RealEnv env(options);
  env.address().copy(board.addresses[self].data(), board.addresses[self].size() - 1);
  const std::vector<NodeId> members = first_nodes(settings.nodes);

  Rpc rpc(env, self, {.most_direct = settings.call == "grid" ? 0 : kMaxNodes});
  Teams teams(rpc, {.silence = [] { return 60s; }});
  const auto team = locked(env, [&] { return teams.join(1, 0, members, Lane::kRound); });
  meet(board.listening, settings.nodes);
  for (const NodeId peer : members) env.network().set_address(peer, board.addresses[peer].data());
  measure(env, *team, settings);
  meet(board.finished, settings.nodes);
  env.stop();
}

}  // namespace
}  // namespace tidecp::net

int main(int argc, char** argv) {
  using namespace tidecp;
  net::Settings settings;
  CLI::App app("Times a team's calls between real processes on loopback.");
  app.add_option("--nodes", settings.nodes)->check(CLI::Range(NodeId{1}, kMaxNodes));
  app.add_option("--part-bytes", settings.part_bytes);
  app.add_option("--repeats", settings.repeats)->check(CLI::PositiveNumber);
  app.add_option("--call", settings.call)->check(CLI::IsMember({"direct", "grid", "sum"}));
  app.add_flag("--tls", settings.tls);
  CLI11_PARSE(app, argc, argv);

  const os::ScratchFolder scratch;
  os::create_credentials(scratch / "keys", {});
  void* shared =
      mmap(nullptr, sizeof(net::Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "there is memory to share");
  auto* board = new (shared) net::Board;
  for (NodeId node = 0; node < settings.nodes; ++node) {
    if (fork() != 0) continue;
    net::run_node(node, settings, scratch, *board);
    std::exit(0);
  }
  int failures = 0;
  for (int status = 0; wait(&status) > 0;) failures += status != 0;
  return failures == 0 ? 0 : 1;
}
