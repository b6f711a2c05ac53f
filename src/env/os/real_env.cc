#include "env/os/real_env.h"

#include <fcntl.h>

#include <fstream>
#include <random>
#include <sstream>

#include "base/bytes.h"
#include "base/key.h"
#include "env/os/die.h"
#include "env/os/folder.h"
#include "env/os/node_lock.h"
#include "env/os/tcp_network.h"
#include "env/os/thread_cache.h"
#include "env/os/witness_file.h"

namespace tidecp::os {
namespace {

uint64_t random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// The clock starts with the kernel, and a container may shift it.
uint64_t identify_clock() {
  const auto text_of = [](const char* path) {
    std::ostringstream text;
    text << std::ifstream(path).rdbuf();
    return text.str();
  };
  const std::string boot = text_of("/proc/sys/kernel/random/boot_id");
  return boot.empty() ? 0 : checksum(boot + text_of("/proc/self/timens_offsets"));
}

}  // namespace

Identity identity_of(const Options& options) {
  return {options.cluster, options.self, options.advertise, options.tls};
}

struct RealEnv::Parts {
  Parts(Env& env, const Options& options)
      : folder(env, options.dir, options.disk_quota_bytes),
        witness(env, options.witness_dir, options.dir,
                fmt::format("/{}/{}", options.cluster, options.self)),
        network(env, lock, identity_of(options), options.listen) {}

  NodeLock lock;
  Folder folder;
  WitnessFile witness;
  TcpNetwork network;
  ThreadCache threads;
  std::atomic<uint64_t> random_state = random_seed();
  const uint64_t clock_id = identify_clock();
  const Descriptor memory{open("/proc/self/statm", O_RDONLY | O_CLOEXEC), "/proc/self/statm"};
};

RealEnv::RealEnv(const Options& options) : parts_(std::make_unique<Parts>(*this, options)) {}
RealEnv::~RealEnv() { stop(); }

void RealEnv::stop() {
  parts_->network.stop();
  parts_->lock.stop();
  parts_->threads.stop();
}

const std::string& RealEnv::address() const { return parts_->network.address(); }
Time RealEnv::now() { return boot_time(); }
int64_t RealEnv::wall_seconds() { return std::time(nullptr); }
uint64_t RealEnv::clock_id() { return parts_->clock_id; }
uint64_t RealEnv::random() { return mix(parts_->random_state += 0x9e3779b97f4a7c15); }

uint64_t RealEnv::memory_bytes() {
  std::array<char, 256> text{};
  checked(pread(parts_->memory.get(), text.data(), text.size() - 1, 0), "read", "/proc/self/statm");
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::istringstream(text.data()) >> mapped_pages >> resident_pages;
  return resident_pages * getpagesize();
}

void RealEnv::spawn(std::function<void()> task, Priority priority) {
  auto job = [this, task = std::move(task)]() mutable {
    locked([&] {
      try {
        std::exchange(task, nullptr)();  // What it captured is destroyed under the lock too.
      } catch (const Stopped&) {
        return;
      } catch (const std::exception& error) {
        die(fmt::format("a task failed: {}", error.what()));
      }
    });
  };
  parts_->threads.run(std::move(job), priority);
}

std::unique_ptr<Signal> RealEnv::make_signal() { return parts_->lock.make_signal(); }
void RealEnv::unlocked(absl::FunctionRef<void()> body) { parts_->lock.unlocked(body); }
void RealEnv::locked(absl::FunctionRef<void()> body) { parts_->lock.locked(body); }

void RealEnv::die(std::string_view cause) { os::die(cause); }

Network& RealEnv::network() { return parts_->network; }
Disk& RealEnv::disk() { return parts_->folder; }
Witness& RealEnv::witness() { return parts_->witness; }

}  // namespace tidecp::os
