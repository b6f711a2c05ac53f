#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>
#include <fstream>

#include "env/os/credentials.h"
#include "env/os/durable.h"
#include "tools/cli/node_flags.h"
#include "tools/client/connection.h"

namespace tidecp::cli {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

struct Flags {
  int nodes = 3;
  fs::path dir;
  int port = 7000;
  NodeFlags node;
};

struct Child {
  std::string url;
  fs::path dir;
  std::vector<std::string> argv;
  pid_t pid = 0;  // 0 once it has ended.

  fs::path log() const { return dir.string() + ".log"; }
};

// Ends the nodes that it started when it is destroyed.
class Children {
 public:
  Children() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals_, signal);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }
  Children(const Children&) = delete;
  ~Children() {
    std::erase_if(all_, [](const Child& child) { return child.pid == 0; });
    for (const Child& child : all_) {
      kill(child.pid, SIGINT);  // There is nobody to hand over to.
      kill(child.pid, SIGCONT);
    }
    for (const Child& child : all_) waitpid(child.pid, nullptr, 0);
  }

  void start(Child child) {
    std::vector<char*> argv;
    argv.reserve(child.argv.size() + 1);
    for (std::string& argument : child.argv) argv.push_back(argument.data());
    argv.push_back(nullptr);
    const int log = open(child.log().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    child.pid = log < 0 ? -1 : fork();
    if (child.pid < 0) {
      throw Error(Code::kIo, "cannot start a node in {}: {}", child.dir.string(), strerror(errno));
    }
    if (child.pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGINT);
      sigprocmask(SIG_UNBLOCK, &signals_, nullptr);
      dup2(log, STDOUT_FILENO);
      dup2(log, STDERR_FILENO);
      execv(argv[0], argv.data());
      _exit(127);
    }
    close(log);
    all_.push_back(std::move(child));
  }

  // Waits briefly, and tells `ended` of each node that has ended. False if asked to stop.
  bool watch(absl::FunctionRef<void(const Child&)> ended) {
    const timespec moment{.tv_nsec = 50'000'000};
    const int signal = sigtimedwait(&signals_, nullptr, &moment);
    if (signal != SIGCHLD) return signal < 0;
    for (Child& child : all_) {
      if (child.pid == 0 || waitpid(child.pid, nullptr, WNOHANG) <= 0) continue;
      child.pid = 0;
      ended(child);
    }
    return true;
  }

  const std::vector<Child>& all() const { return all_; }

 private:
  sigset_t signals_{};
  std::vector<Child> all_;
};

fs::path founding_record(const Flags& flags) { return flags.dir / "founded-with"; }

// Returns whether the folder's cluster has ever run on other ports.
bool claim_folder(const Flags& flags) {
  if (flags.port + 2 * flags.nodes - 1 > 65535)
    throw Error(Code::kInvalid, "the ports would pass 65535");
  os::make_folder(flags.dir);
  int nodes = flags.nodes;
  int port = flags.port;
  std::ifstream(founding_record(flags)) >> nodes >> port;
  if (nodes != flags.nodes) {
    throw Error(Code::kConflict, "{} holds a cluster of {} nodes", flags.dir.string(), nodes);
  }
  fs::remove(flags.dir / "cluster.json");
  const fs::path moved = flags.dir / "moved";
  if (port != flags.port && !fs::exists(moved)) os::write_new_file(moved, "");
  return fs::exists(moved);
}

Child describe_node(const Flags& flags, int node, bool moved) {
  std::vector<std::string> peers;
  peers.reserve(flags.nodes);
  for (int peer = 0; peer < flags.nodes; ++peer) {
    peers.push_back(fmt::format("127.0.0.1:{}", flags.port + flags.nodes + peer));
  }
  const fs::path dir = fs::absolute(flags.dir) / fmt::format("node-{}", node);
  Child child{
      .url = fmt::format("{}://127.0.0.1:{}", flags.node.credentials().empty() ? "http" : "https",
                         flags.port + node),
      .dir = dir,
      .argv = {fs::read_symlink("/proc/self/exe"), "node", "--dir", dir, "--port",
               std::to_string(flags.port + node), "--peer-port",
               std::to_string(flags.port + flags.nodes + node), "--peers",
               fmt::to_string(fmt::join(peers, ","))}};
  if (moved) child.argv.emplace_back("--moved");
  std::ranges::copy(flags.node.arguments(flags.nodes), std::back_inserter(child.argv));
  return child;
}

client::Connection connect(const Flags& flags, const Child& child, Duration timeout) {
  client::Credentials credentials;
  if (const std::string& dir = flags.node.credentials(); !dir.empty()) {
    credentials = {os::Credentials::load(dir).tokens().admin, dir + "/ca.pem"};
  }
  return {child.url, credentials, timeout};
}

// Founds the cluster of a new folder, or resumes that of a copied one if no member can be awaited.
// A lone node is resumed after a reboot too: any member that it has forgotten is on this machine.
// Throws kUnavailable if it is too early for that.
void set_going(const Flags& flags, const Child& asked) {
  client::Connection connection = connect(flags, asked, 1min);
  if (!fs::exists(founding_record(flags))) {
    const client::Response response = connection.post("/v1/cluster/init");
    if (response.status != 409) response.require_success();  // An earlier run may have got so far.
    os::write_new_file(founding_record(flags), fmt::format("{} {}\n", flags.nodes, flags.port));
    if (response.status != 409) return;
  }
  const client::Response response = connection.post("/v1/cluster/resume?only_copies=true");
  response.require_success();
  if (!response.json().at("resumed").as_bool()) return;
  fmt::print(stderr, "{}. It goes on from what it holds, with a jump in version numbers.\n",
             response.json().at("damaged").as_array().empty()
                 ? "This machine has rebooted"
                 : flags.dir.string() + " was copied or restored");
}

// Nodes that were added or removed since the founding are the operator's to start and stop.
bool is_serving(const Flags& flags, const std::vector<Child>& children) {
  for (const Child& asked : children | std::views::take(9)) {
    try {
      const client::Response response = connect(flags, asked, 10s).get("/v1/cluster");
      response.require_success();
      const json::value cluster = response.json();
      return std::ranges::all_of(cluster.at("nodes").as_array(), [&](const json::value& node) {
        return node.at("up").as_bool() || node.at("id").to_number<int>() >= flags.nodes;
      });
    } catch (const Error&) {
      continue;
    }
  }
  return false;
}

void write_manifest(const Flags& flags, const std::vector<Child>& children) {
  json::array nodes;
  for (const Child& child : children) {
    nodes.push_back({{"url", child.url},
                     {"pid", child.pid},
                     {"dir", child.dir.string()},
                     {"argv", json::value_from(child.argv)}});
  }
  std::ofstream(flags.dir / "cluster.json.new") << json::object{{"nodes", nodes}} << '\n';
  fs::rename(flags.dir / "cluster.json.new", flags.dir / "cluster.json");
}

std::string last_line(const fs::path& file) {
  std::string last;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

void run(const Flags& flags) {
  flags.node.options();  // Bad flags are reported here, not by each node.
  const bool moved = claim_folder(flags);
  Children children;
  for (int node = 0; node < flags.nodes; ++node) children.start(describe_node(flags, node, moved));

  const auto fail = [](const Child& child) {
    throw Error(Code::kUnavailable, "the node at {} did not start: {}", child.url,
                last_line(child.log()));
  };
  auto explain_at = std::chrono::steady_clock::now() + 15s;
  for (size_t turn = 0;; ++turn) {
    if (!children.watch(fail)) return;
    try {
      set_going(flags, children.all()[turn % flags.nodes]);
      break;
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;
      if (std::chrono::steady_clock::now() < explain_at) continue;
      explain_at += 1min;
      fmt::print(stderr, "waiting: {}\n", error.what());
    }
  }
  do {
    if (!children.watch(fail)) return;
  } while (!is_serving(flags, children.all()));
  write_manifest(flags, children.all());
  fmt::print("{} ready. Send batches to, and open the console at, {}\n",
             flags.nodes == 1 ? "1 node is" : fmt::format("{} nodes are", flags.nodes),
             children.all()[0].url);
  std::fflush(stdout);

  while (children.watch([](const Child& child) {
    fmt::print(stderr, "the node at {} has stopped: see {}\n", child.url, child.log().string());
  })) {
  }
}

}  // namespace

void add_up_command(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("up", "Run a whole cluster on this machine");
  command->add_option("--nodes", flags->nodes, "How many node processes")
      ->check(CLI::Range(1, static_cast<int>(kMaxNodes)))
      ->capture_default_str();
  command->add_option("--dir", flags->dir, "Where they keep their data. An earlier run's resumes")
      ->required();
  command->add_option("--port", flags->port, "The first of two loopback ports for each node")
      ->check(CLI::Range(1, 65534))
      ->capture_default_str();
  flags->node.add_to(*command);
  command->callback([flags] { run(*flags); });
}

}  // namespace tidecp::cli
