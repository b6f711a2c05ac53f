#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/json.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "env/os/credentials.h"
#include "env/os/descriptor.h"
#include "env/os/durable.h"
#include "networks/maxmind.h"
#include "tools/cli/client_options.h"
#include "tools/cli/node_flags.h"
#include "tools/client/connection.h"

namespace tidecp::cli {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

struct Flags {
  int nodes = 3;
  int zones = 0;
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
    for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals_, signal);
    // A blocked signal arrives even if it is ignored, as under nohup.
    struct sigaction hang_up{};
    sigaction(SIGHUP, nullptr, &hang_up);
    if (hang_up.sa_handler != SIG_IGN) sigaddset(&signals_, SIGHUP);
    std::signal(SIGCHLD, SIG_DFL);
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
      std::signal(SIGINT, SIG_DFL);  // A script's background job ignores it.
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

// Whoever has one of the ports would answer in place of a node. The nodes of a run that was just
// killed get a moment to end.
void require_free_ports(const Flags& flags) {
  using Tcp = boost::asio::ip::tcp;
  const int end = flags.port + 2 * flags.nodes;
  if (end - 1 > 65535) throw Error(Code::kInvalid, "the ports would pass 65535");
  boost::asio::io_context io;
  const auto give_up_at = std::chrono::steady_clock::now() + 2s;
  for (int port = flags.port; port < end;) {
    try {
      const Tcp::acceptor trial(
          io, {boost::asio::ip::address_v4::loopback(), static_cast<uint16_t>(port)});
      ++port;
    } catch (const boost::system::system_error& error) {
      if (std::chrono::steady_clock::now() > give_up_at) {
        throw Error(Code::kIo, "cannot listen on 127.0.0.1:{}: {}", port, error.code().message());
      }
      std::this_thread::sleep_for(50ms);
    }
  }
}

// Returns whether the folder's cluster has ever run on other ports.
bool claim_folder(const Flags& flags) {
  int nodes = flags.nodes;
  int port = flags.port;
  std::ifstream(founding_record(flags)) >> nodes >> port;
  if (nodes != flags.nodes) {
    throw Error(Code::kConflict, "{} holds a cluster of {} nodes", flags.dir.string(), nodes);
  }
  require_free_ports(flags);
  fs::remove(flags.dir / "cluster.json");
  const fs::path moved = flags.dir / "moved";
  if (port != flags.port && !fs::exists(moved)) os::write_new_file(moved, "");
  return fs::exists(moved);
}

std::string peer_address(const Flags& flags, int node) {
  return fmt::format("127.0.0.1:{}", flags.port + flags.nodes + node);
}

Child describe_node(const Flags& flags, int node, bool moved) {
  std::vector<std::string> peers;
  peers.reserve(flags.nodes);
  for (int peer = 0; peer < flags.nodes; ++peer) peers.push_back(peer_address(flags, peer));
  const fs::path dir = fs::absolute(flags.dir) / fmt::format("node-{}", node);
  Child child{
      .url = fmt::format("{}://127.0.0.1:{}", flags.node.credentials().empty() ? "http" : "https",
                         flags.port + node),
      .dir = dir,
      .argv = {fs::read_symlink("/proc/self/exe"), "node", "--dir", dir, "--port",
               std::to_string(flags.port + node), "--peer-port",
               std::to_string(flags.port + flags.nodes + node), "--peers",
               fmt::to_string(fmt::join(peers, ",")), "--started-by-up"}};
  if (flags.zones > 0) {
    child.argv.insert(child.argv.end(), {"--zone", fmt::format("zone-{}", node % flags.zones)});
  }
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
// A lone node is resumed after a reboot too, unless the mark beside its folder shows that it has
// forgotten other members.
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
  warn_of_suspended_tokens(response.json());
}

// The children that are members, once all of those are up. Nodes that were added since the
// founding, or took the place of a child, are the operator's to start. Throws kUnavailable if it is
// too early.
std::vector<Child> serving_members(const Flags& flags, const std::vector<Child>& children,
                                   const Child& asked) {
  const client::Response response = connect(flags, asked, 10s).get("/v1/cluster");
  response.require_success();
  const json::value cluster = response.json();
  // No repair of that could end, and the rest of the data is worth serving.
  const bool has_lost_data = cluster.at("unreadable_bytes").to_number<uint64_t>() > 0;
  std::vector<Child> members;
  for (const json::value& node : cluster.at("nodes").as_array()) {
    const int id = node.at("id").to_number<int>();
    if (id >= flags.nodes || node.at("address").as_string() != peer_address(flags, id)) continue;
    if (!node.at("up").as_bool() && !(has_lost_data && node.at("state") == "repairing")) {
      throw Error(Code::kUnavailable, "node {} is not up yet", id);
    }
    members.push_back(children[id]);
  }
  if (std::ranges::count(members, asked.url, &Child::url) == 0) {
    throw Error(Code::kUnavailable, "the node at {} is no longer a member", asked.url);
  }
  if (has_lost_data) fmt::print(stderr, "Some stored data cannot be read: see `tidecp status`.\n");
  if (const json::value& trial = cluster.at("trial"); !trial.is_null())
    fmt::print(stderr, "{}", advice_on_trial(trial.at("id").as_string()));
  return members;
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
  static_cast<void>(networks::MaxMind(flags.node.mmdb_files()));
  const os::Descriptor lock(open(os::make_folder(flags.dir).c_str(), O_RDONLY | O_CLOEXEC),
                            flags.dir.native());
  if (!os::try_lock(lock))
    throw Error(Code::kConflict, "{} is in use by another `tidecp up`", flags.dir.string());
  const bool moved = claim_folder(flags);
  Children children;
  for (int node = 0; node < flags.nodes; ++node) children.start(describe_node(flags, node, moved));

  const auto fail = [](const Child& child) {
    throw Error(Code::kUnavailable, "the node at {} did not start: {}", child.url,
                last_line(child.log()));
  };
  auto explain_at = std::chrono::steady_clock::now() + 15s;
  bool is_going = false;
  std::vector<Child> members;
  for (size_t turn = 0; members.empty(); ++turn) {
    if (!children.watch(fail)) return;
    const Child& asked = children.all()[turn % flags.nodes];
    try {
      if (!is_going) set_going(flags, asked);
      is_going = true;
      members = serving_members(flags, children.all(), asked);
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;
      if (std::chrono::steady_clock::now() < explain_at) continue;
      explain_at += 1min;
      fmt::print(stderr, "waiting: {}\n", error.what());
    }
  }
  write_manifest(flags, members);
  fmt::print("{} ready. Send batches to, and open the console at, {}\n",
             members.size() == 1 ? "1 node is" : fmt::format("{} nodes are", members.size()),
             members[0].url);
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
  command->add_option("--zones", flags->zones, "Deal the nodes out to so many zones")
      ->check(CLI::PositiveNumber);
  command->add_option("--dir", flags->dir, "Where they keep their data. An earlier run's resumes")
      ->required();
  command->add_option("--port", flags->port, "The first of two loopback ports for each node")
      ->check(CLI::Range(1, 65534))
      ->capture_default_str();
  flags->node.add_to(*command);
  command->callback([flags] { run(*flags); });
}

}  // namespace tidecp::cli
