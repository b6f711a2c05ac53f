#pragma once

// One simulated machine: the Env of the node that runs on it, and the faults that it can suffer.

#include "env/sim/drive.h"
#include "env/sim/fabric.h"

namespace tidecp::sim {

// Builds a node's objects, as its first task. What it returns lives until the node stops.
using Boot = std::function<std::shared_ptr<void>(Env& env)>;

class Machine final : public Env, private Witness {
 public:
  // May be changed at any time.
  struct Conditions {
    Duration compute = 200us;  // The typical time of an unlocked() body.
    Duration timed_work{};     // The same for what comes before a reading of the clock in one.
    uint64_t memory_bytes = 0;
    int64_t wall_skew_seconds = 0;
    Duration background_delay{};  // A background task starts this late, and so seems long.
  };

  Machine(Scheduler& scheduler, Fabric& fabric, NodeId self);

  Conditions& conditions() { return conditions_; }
  Drive& drive() { return drive_; }
  std::optional<Bytes>& witness_memory() { return witnessed_; }  // A power loss empties it.

  bool up() const { return up_; }
  bool booted() const { return booted_; }  // Up, and its Boot has returned.
  bool paused() const { return process_.paused; }
  bool is_current() const;  // One of its tasks is running.

  const std::vector<Time>& stops() const { return stops_; }  // In true time.

  // Why the node stopped itself, each time that it did: die(), or an exception out of a task.
  const std::vector<std::string>& deaths() const { return deaths_; }

  void start(Boot boot);

  // Crashes the node if it is up, and starts it with its last Boot.
  void restart();

  // Unwinds every task with Stopped, and then destroys the node's objects. Unsynced writes stay.
  // These two do not return to one of the node's own tasks, and a handler must not call them.
  void crash();
  void lose_power();

  // A paused node runs nothing and reads no message, but its clock goes on.
  void pause();
  void hold_lock();  // The same, but its pulses go on.
  void resume();

  // Multiplies the time of the node's computing, disk calls and wake-ups.
  void set_slowness(double factor) { process_.slowness = factor; }

  // See World::call. The current task is a client's.
  bool visit(absl::FunctionRef<void()> body);

  Time now() override;
  int64_t wall_seconds() override;
  uint64_t clock_id() override { return clock_offset_.count(); }
  uint64_t random() override { return scheduler_.random().next(); }
  uint64_t memory_bytes() override { return conditions_.memory_bytes; }
  void spawn(std::function<void()> task, Priority priority = Priority::kNormal) override;
  std::unique_ptr<Signal> make_signal() override;
  void unlocked(absl::FunctionRef<void()> body) override;
  void locked(absl::FunctionRef<void()> body) override;
  [[noreturn]] void die(std::string_view cause) override;
  Network& network() override { return port_; }
  Disk& disk() override { return drive_; }
  Witness& witness() override { return *this; }

 private:
  class Condition;

  std::optional<Bytes> read() override { return witnessed_; }
  void write(BytesView bytes) override { witnessed_ = bytes; }

  void stop(bool power_lost);
  void with_lock(bool held, absl::FunctionRef<void()> body);
  Time true_time(Time reading);

  Scheduler& scheduler_;
  Fabric& fabric_;
  const NodeId self_;
  Port& port_;
  Drive drive_;
  std::optional<Bytes> witnessed_;
  Conditions conditions_;
  Process process_;
  Boot boot_;
  std::shared_ptr<void> objects_;
  bool up_ = false;
  bool booted_ = false;
  Duration clock_offset_;
  int64_t clock_drift_ppm_;
  std::vector<Time> stops_;
  std::vector<std::string> deaths_;
};

}  // namespace tidecp::sim
