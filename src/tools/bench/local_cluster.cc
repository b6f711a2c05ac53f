#include "tools/bench/local_cluster.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/json.hpp>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "flows/number.h"
#include "tools/bench/clock.h"
#include "tools/bench/port_claim.h"

namespace tidecp::bench {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

constexpr Duration kStartPatience = 5min;

std::string read_file(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

fs::path make_dir(const std::string& chosen) {
  if (!chosen.empty()) {
    fs::create_directories(chosen);
    return chosen;
  }
  std::string name = fs::temp_directory_path() / "tidecp-XXXXXX";
  if (mkdtemp(name.data()) == nullptr)
    throw Error(Code::kIo, "cannot make {}: {}", name, std::strerror(errno));
  return name;
}

std::vector<std::string> up_arguments(const LocalOptions& options, const fs::path& dir, int port) {
  std::vector<std::string> arguments = {
      fs::canonical(options.program.empty() ? "/proc/self/exe" : options.program),
      "up",
      "--nodes",
      std::to_string(options.nodes),
      "--dir",
      dir,
      "--port",
      std::to_string(port),
      "--rank",
      std::to_string(options.rank)};
  if (options.threads != 0 || !options.cpus.empty()) {
    const int share = std::max<int>(1, options.cpus.size() / options.nodes);
    arguments.insert(arguments.end(),
                     {"--threads", std::to_string(options.threads != 0 ? options.threads : share)});
  }
  arguments.insert(arguments.end(), options.up_flags.begin(), options.up_flags.end());
  return arguments;
}

// Moves this thread, and so those that it starts, off `cpus`, and returns the set for the nodes.
cpu_set_t give_away(const std::vector<int>& cpus) {
  cpu_set_t mine;
  sched_getaffinity(0, sizeof mine, &mine);
  if (cpus.empty()) return mine;
  cpu_set_t theirs{};
  for (const int cpu : cpus) {
    if (!CPU_ISSET(cpu, &mine)) throw Error(Code::kInvalid, "processor {} is not available", cpu);
    CPU_SET(cpu, &theirs);
  }
  CPU_XOR(&mine, &mine, &theirs);
  if (CPU_COUNT(&mine) > 0) sched_setaffinity(0, sizeof mine, &mine);
  return theirs;
}

pid_t spawn(std::vector<std::string> arguments, const fs::path& log, const cpu_set_t& cpus) {
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& word) { return word.data(); });
  const pid_t child = fork();
  if (child < 0) throw Error(Code::kUnavailable, "cannot fork: {}", std::strerror(errno));
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  sched_setaffinity(0, sizeof cpus, &cpus);
  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  execv(argv[0], argv.data());
  _exit(127);
}

}  // namespace

std::vector<int> parse_cpus(std::string_view list) {
  std::vector<int> cpus;
  const std::vector<std::string> ranges = absl::StrSplit(std::string(list), ',');
  for (const std::string_view range : ranges) {
    const auto first = flows::parse_number<uint16_t>(range.substr(0, range.find('-')));
    const auto last = flows::parse_number<uint16_t>(range.substr(range.find('-') + 1));
    if (!first || !last || *first > *last || *last >= CPU_SETSIZE) {
      throw Error(Code::kInvalid, "'{}' is not a list of processors, such as 0-3,8", list);
    }
    for (int cpu = *first; cpu <= *last; ++cpu) {
      if (std::ranges::count(cpus, cpu) == 0) cpus.push_back(cpu);
    }
  }
  return cpus;
}

class LocalCluster::SignalWatch {
 public:
  explicit SignalWatch(LocalCluster& cluster) {
    signals_.async_wait([&cluster](boost::system::error_code error, int signal) {
      if (error) return;
      cluster.stop();
      std::fflush(stdout);
      _exit(128 + signal);
    });
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~SignalWatch() { io_.stop(); }

  void post(std::function<void()> job) { asio::post(io_, std::move(job)); }

 private:
  asio::io_context io_;
  asio::signal_set signals_{io_, SIGINT, SIGTERM};
  std::jthread thread_;
};

LocalCluster::LocalCluster(const LocalOptions& options)
    : dir_(make_dir(options.dir)), temporary_(options.dir.empty()) {
  try {
    fs::remove(dir_ / "cluster.json");
    if (options.port == 0) ports_ = std::make_unique<PortClaim>(2 * options.nodes);
    const int port = ports_ ? ports_->first() : options.port;
    cpus_ = give_away(options.cpus);
    fs::remove(dir_ / "up.log");
    up_ = spawn(up_arguments(options, dir_, port), dir_ / "up.log", cpus_);
    signals_ = std::make_unique<SignalWatch>(*this);
    await_ready();
  } catch (...) {
    stop();
    throw;
  }
}

LocalCluster::~LocalCluster() { stop(); }

void LocalCluster::await_ready() {
  for (const Time deadline = now() + kStartPatience;; std::this_thread::sleep_for(20ms)) {
    boost::system::error_code incomplete;
    const auto document = boost::json::parse(read_file(dir_ / "cluster.json"), incomplete);
    if (!incomplete) {
      for (const auto& node : document.at("nodes").as_array()) {
        urls_.emplace_back(node.at("url").as_string());
        pids_.push_back(node.at("pid").to_number<pid_t>());
        commands_.push_back(boost::json::value_to<std::vector<std::string>>(node.at("argv")));
      }
      return;
    }
    const std::lock_guard lock(stopping_);
    if (up_ != 0 && waitpid(up_, nullptr, WNOHANG) == up_) up_ = 0;
    if (up_ == 0 || now() > deadline)
      throw Error(Code::kUnavailable, "the cluster did not start:\n{}", log_tail());
  }
}

void LocalCluster::stop() {
  const std::lock_guard lock(stopping_);
  for (const pid_t node : restarted_) ::kill(node, SIGKILL);
  for (const pid_t node : std::exchange(restarted_, {})) waitpid(node, nullptr, 0);
  if (up_ != 0) {
    ::kill(up_, SIGTERM);
    while (waitpid(up_, nullptr, 0) < 0 && errno == EINTR) {
    }
    up_ = 0;
  }
  std::error_code ignored;
  if (temporary_) fs::remove_all(dir_, ignored);
}

void LocalCluster::kill(const std::string& url) const {
  const auto found = std::ranges::find(urls_, url);
  if (found != urls_.end()) ::kill(pids_[found - urls_.begin()], SIGKILL);
}

void LocalCluster::terminate(size_t node) const {
  ::kill(pids_[node], SIGTERM);
  while (::kill(pids_[node], 0) == 0) std::this_thread::sleep_for(5ms);
}

// A child is signalled when the thread that started it ends, so one that lasts must do this.
void LocalCluster::start_again(size_t node) {
  signals_->post([this, node] {
    const std::lock_guard lock(stopping_);
    restarted_.push_back(spawn(commands_[node], dir_ / fmt::format("node-{}.log", node), cpus_));
  });
}

std::string LocalCluster::log_tail() const {
  constexpr size_t kTailBytes = 2000;
  const std::string log = read_file(dir_ / "up.log");
  return log.substr(log.size() - std::min(log.size(), kTailBytes));
}

}  // namespace tidecp::bench
