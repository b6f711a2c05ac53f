#pragma once

#include <sched.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace tidecp::bench {

struct LocalOptions {
  std::string program;  // The tidecp to run, of any release. If empty, this one.
  int nodes = 3;
  int rank = 32;
  int port = 0;           // The first of 2 x nodes. Zero finds free ones.
  int threads = 0;        // Per node. Zero shares out `cpus`, or else leaves it to `up`.
  std::string dir;        // Kept afterwards. If empty, a temporary folder that is not.
  std::vector<int> cpus;  // If any, the nodes run on these and this process on the others.
  std::vector<std::string> up_flags;
};

// As in "0-3,8". Throws kInvalid.
std::vector<int> parse_cpus(std::string_view list);

class PortClaim;

// A cluster that `tidecp up` runs in a child process, for as long as this
// object lives. SIGINT or SIGTERM cleans it up and ends the process. Create it on the main thread.
class LocalCluster {
 public:
  // Returns once the cluster accepts batches. Throws kUnavailable, with the end of its log, if not.
  explicit LocalCluster(const LocalOptions& options);
  ~LocalCluster();

  const std::vector<std::string>& urls() const { return urls_; }

  // With SIGKILL. Thread-safe.
  void kill(const std::string& url) const;

  // Sends SIGTERM and waits for the node to end, and runs its command again. Once for each node.
  void terminate(size_t node) const;
  void start_again(size_t node);

  std::string log_tail() const;

 private:
  class SignalWatch;

  void await_ready();
  void stop();

  std::filesystem::path dir_;
  bool temporary_;
  std::unique_ptr<PortClaim> ports_;
  std::mutex stopping_;
  pid_t up_ = 0;
  std::vector<std::string> urls_;
  std::vector<pid_t> pids_;
  std::vector<std::vector<std::string>> commands_;
  std::vector<pid_t> restarted_;
  cpu_set_t cpus_{};
  std::unique_ptr<SignalWatch> signals_;
};

}  // namespace tidecp::bench
