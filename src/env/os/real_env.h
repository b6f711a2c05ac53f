#pragma once

#include <filesystem>

#include "env/env.h"

namespace tidecp::os {

class Tls;

struct Options {
  NodeId self = 0;
  std::string listen = "127.0.0.1:0";  // "host:port" for peers. Port 0 takes any free one.
  std::string advertise;               // What peers should dial. Empty means the bound address.
  std::filesystem::path dir;           // Made if missing, and locked against a second node.
  std::string cluster;                 // Peers that give another name are turned away.
  std::shared_ptr<const Tls> tls;      // Turns on mutual TLS between peers.
  uint64_t disk_quota_bytes = 0;       // A bound on the folder. 0 means none.
  std::filesystem::path witness_dir;   // Empty means a folder under /dev/shm.
};

struct Identity;
Identity identity_of(const Options& options);

// The Env of a real machine: tasks are threads, the disk is a folder, and the network is TCP.
// Build the node's objects inside locked(). The constructor throws kInvalid, kConflict or kIo.
class RealEnv final : public Env {
 public:
  explicit RealEnv(const Options& options);
  ~RealEnv() override;

  // The advertised "host:port".
  const std::string& address() const;

  // Ends delivery, throws Stopped out of every wait, and joins the tasks. A server just exits; a
  // test calls this, without the lock, before it destroys the node's objects.
  void stop();

  Time now() override;
  int64_t wall_seconds() override;
  uint64_t clock_id() override;
  uint64_t random() override;
  uint64_t memory_bytes() override;
  void spawn(std::function<void()> task, Priority priority = Priority::kNormal) override;
  std::unique_ptr<Signal> make_signal() override;
  void unlocked(absl::FunctionRef<void()> body) override;
  void locked(absl::FunctionRef<void()> body) override;
  [[noreturn]] void die(std::string_view cause) override;
  Network& network() override;
  Disk& disk() override;
  Witness& witness() override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidecp::os
