#pragma once

// Everything that a node takes from the outside world, so that the same code runs on a real machine
// and in the simulation.
//
// A node is a set of tasks that share one lock. A task holds that lock except while it waits, uses
// the disk, or is inside unlocked(). So protocol code is plain sequential code, and shared state
// can change only across those calls.

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/lineage.h"
#include "base/types.h"

// The compiler checks the lock in code that runs without it by default, such as the services and
// the engine's loop. There a field that needs the lock is GUARDED, and only a function or a lambda
// that is marked LOCKED may use it, or call another that is.
#define GUARDED __attribute__((guarded_by(::tidecp::node_lock)))
#define LOCKED __attribute__((requires_capability(::tidecp::node_lock)))

// Begins a source file of tasks, all of whose functions are called under the lock. It is not
// checked.
#define FILE_RUNS_LOCKED _Pragma("clang diagnostic ignored \"-Wthread-safety-analysis\"")

namespace tidecp {

// The name by which the compiler knows the lock of whichever node is running.
inline constexpr struct [[clang::capability("lock")]] LockName {
} node_lock;

// Thrown out of a waiting call when a simulated node is stopped. Never catch it.
struct Stopped {};

// A condition variable on the node's lock.
class Signal {
 public:
  virtual ~Signal() = default;

  virtual void notify() = 0;

  // Returns true when notified, which may be spurious, and false at the deadline.
  virtual bool wait(Time deadline) = 0;

  // Waits until `ready()` or the deadline, and returns `ready()`. Whichever task holds the lock may
  // call `ready`, so it must neither wait nor change anything.
  virtual bool wait_until(Time deadline, absl::FunctionRef<bool()> ready) {
    while (!ready()) {
      if (!wait(deadline)) return ready();
    }
    return true;
  }
};

inline constexpr Time kNever = Time::max();

// Each lane is its own connection, so that bulk data never delays a vote, a round or a reader.
enum class Lane : uint8_t { kControl, kRound, kBulk, kRead };
inline constexpr size_t kLanes = 4;
inline constexpr size_t kMaxMessageBytes = size_t{256} << 20;

// A connection is given up, with all that it holds, once data has gone unacknowledged for this
// long. Left alone, TCP would resend for 15 minutes, at gaps that double.
inline constexpr Duration kUnacknowledgedLimit = 5s;

// Why the network has dropped messages.
enum class Drop : uint8_t { kQueueFull, kConnectionBroke, kDialFailed };

// Packets of data, and how many of them were repeats of one that the peer had not acknowledged.
struct Transmissions {
  uint32_t sent = 0;
  uint32_t resent = 0;
  bool jammed = false;  // Some packet has been repeated twice, and is still not acknowledged.
  uint32_t breaks = 0;  // Connections that ended although the peer took a new one at once.
};

// See Network::exchange_pulses().
inline constexpr Duration kPulsePeriod = 200ms;

// What a node shows of itself to its peers, beside its id.
struct Badge {
  ClusterId cluster = 0;
  Incarnation incarnation = 0;

  bool is_foreign(ClusterId other) const { return cluster != 0 && other != 0 && cluster != other; }
  friend bool operator==(const Badge&, const Badge&) = default;
};

// Messages arrive whole and at most once, and in order within a lane, but any may be lost.
class Network {
 public:
  // Runs under the lock, and must not wait.
  using Receiver = std::function<void(NodeId from, Lane lane, Bytes message)>;

  // Likewise. It is told that messages which were sent on that lane may never arrive.
  using DropHandler = std::function<void(NodeId to, Lane lane, Drop cause)>;

  virtual ~Network() = default;

  virtual void set_receiver(Receiver receiver) = 0;
  virtual void set_drop_handler(DropHandler handler) = 0;

  // "host:port". A peer that calls in also tells its own address.
  virtual void set_address(NodeId peer, const std::string& address) = 0;

  // Peers of another cluster are turned away.
  virtual void set_badge(Badge /*own*/) {}

  // Except those that a resume parts from this node, unless they were left behind by a move.
  virtual void set_lineage(Lineage /*own*/) {}

  // A caller with an incarnation below `newest` cannot change the address that was set for it.
  // Below `committed` it is turned away, unless it has `address`, as the member with a new disk
  // would.
  virtual void expect(NodeId /*peer*/, const std::string& /*address*/, Incarnation /*committed*/,
                      Incarnation /*newest*/) {}

  // The committed log had that address for the member, which may be this node, at index `as_of`.
  // That is 0 while the address is being changed.
  virtual void set_home(NodeId /*member*/, const std::string& /*address*/, uint64_t /*as_of*/) {}

  // The member's last boot that the committed log has. The member may be this node.
  virtual void set_last_boot(NodeId /*member*/, BootId /*boot*/) {}

  // Boots that this node's folder has run, which its own log may not show as committed.
  virtual void set_own_boots(const std::vector<BootId>& /*boots*/) {}

  // Never waits. A message to this node itself is delivered later, like any other.
  virtual void send(NodeId to, Lane lane, Bytes message) = 0;

  // A hint that messages will follow, so that the first need not wait for a connection.
  virtual void dial(NodeId /*to*/, Lane /*lane*/) {}

  // Tells whatever runs at that address, which is no member's, that this cluster has gone on. Only
  // a node with an earlier folder of this cluster takes notice. It never waits.
  virtual void call_left_behind(const std::string& /*address*/) {}

  // If such a call has come since this was last asked, an index that the caller had committed.
  virtual std::optional<uint64_t> take_call_from_cluster() { return std::nullopt; }

  // Whether that peer's machine has answered, within this long, that nothing listens at its
  // address.
  virtual bool has_refused(NodeId peer, Duration within) const = 0;

  // Whether that peer's machine owes an acknowledgement that has timed out, and has given none
  // within this long. A process that is busy or paused is not deaf, since its kernel answers.
  virtual bool is_deaf(NodeId peer, Duration within) const = 0;

  // From now on these peers, and no others, get a pulse in each period. Pulses need neither node's
  // lock, so they stop only if the whole process does, or the way to it.
  virtual void exchange_pulses(const std::vector<NodeId>& ascending) = 0;

  // For how long one of those peers has sent none, less any time in which this node could not have
  // received one. It is zero until the peer's first. Call it about once a period.
  virtual Duration pulse_gap(NodeId peer) = 0;

  // Whether that peer has just turned this node away, since it hears or knows the same node at
  // another address. A network on which no node can run twice never says so.
  virtual bool hears_original(NodeId /*peer*/) const { return false; }

  // Bytes that were handed to send() and have not left yet. Bulk senders pace themselves by it.
  virtual size_t queued_bytes(NodeId to, Lane lane) const = 0;

  // On all lanes since the last call. A peer that is merely busy causes no repeats, since its
  // kernel acknowledges for it.
  virtual Transmissions take_transmissions(NodeId to) = 0;

  virtual uint64_t sent_bytes(Lane lane) const = 0;
  virtual uint64_t received_bytes(Lane lane) const = 0;
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Calls release the lock, and throw kFull or kIo. A failed sync never returns: it stops the node.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t size() = 0;
  virtual Bytes read(uint64_t offset, size_t size) = 0;  // Short at the end of the file.
  virtual void write(uint64_t offset, BytesView bytes) = 0;
  virtual void truncate(uint64_t size) = 0;
  virtual void reserve(uint64_t size) = 0;  // Writes below `size` will find room. Keeps size().
  virtual void sync() = 0;
  virtual void uncache() {}  // The next reads of what is synced come from the device.
  virtual void read_ahead(uint64_t /*offset*/, size_t /*size*/) {}  // A hint, which never waits.

  // A file whose reads go over the network has all of these in flight at once.
  virtual std::vector<Bytes> read_many(std::span<const ByteRange> ranges) {
    std::vector<Bytes> parts;
    parts.reserve(ranges.size());
    for (const ByteRange& range : ranges) parts.push_back(read(range.offset, range.size));
    return parts;
  }
};

// The node's one flat folder. A create, rename or remove is durable only after sync_names().
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::vector<std::string> list() = 0;
  virtual std::shared_ptr<File> open(const std::string& name) = 0;  // Creates it if missing.
  // The same, for a file that counts against the folder's quota but is never refused room by it.
  virtual std::shared_ptr<File> open_vital(const std::string& name) { return open(name); }
  // For a file that is read again and again, and so stays in the page cache. Null if it is missing.
  virtual std::shared_ptr<File> open_cached(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
  virtual void sync_names() = 0;
  virtual uint64_t free_bytes() = 0;
  virtual uint64_t used_bytes()
      const = 0;  // As the quota counts them. It never waits for the disk.

  // How long the oldest call that is under way has waited for the device. It never waits itself.
  virtual Duration waiting_for() const { return {}; }

  // Whether the files were copied or restored since seal(). This can prove that they were, but
  // never that they are current: a disk may also go back below the file system. Each seal() makes a
  // new seal, which no backup from before it has.
  virtual bool is_copy() = 0;
  virtual void seal() = 0;
};

// A few bytes outside the node's folder, which outlive its process but not the machine's boot.
// Calls keep the lock.
class Witness {
 public:
  static constexpr size_t kMaxBytes = 100;

  virtual ~Witness() = default;

  virtual std::optional<Bytes> read() = 0;  // Throws kIo.
  virtual void write(BytesView bytes) = 0;  // A failure never returns: it stops the node.
};

enum class Priority : uint8_t { kNormal, kBackground };

class Env {
 public:
  virtual ~Env() = default;

  virtual Time now() = 0;              // Needs no lock.
  virtual int64_t wall_seconds() = 0;  // May be wrong. No promise may depend on it.
  // Two processes with the same id read the same clock in now(). It is 0 if that cannot be told.
  virtual uint64_t clock_id() { return 0; }
  virtual uint64_t random() = 0;
  virtual uint64_t memory_bytes() = 0;  // What this node's process holds.

  // Starts a task, which begins with the lock. An exception that leaves it stops the node.
  virtual void spawn(std::function<void()> task, Priority priority = Priority::kNormal) = 0;
  virtual std::unique_ptr<Signal> make_signal() = 0;

  // Runs `body` without or with the lock, whether or not the caller holds it. Threads that are not
  // tasks, such as the HTTP server's, enter the node through locked(), and may wait inside it.
  virtual void unlocked(absl::FunctionRef<void()> body) = 0;
  virtual void locked(absl::FunctionRef<void()> body) = 0;

  // Stops the node at once, as a crash would.
  [[noreturn]] virtual void die(std::string_view cause) = 0;

  virtual Network& network() = 0;
  virtual Disk& disk() = 0;
  virtual Witness& witness() = 0;

  void sleep(Duration duration) {
    make_signal()->wait_until(now() + duration, [] { return false; });
  }
};

// unlocked() and locked() for a body that returns a value.
template <class Body>
auto unlocked(Env& env, Body body) {
  std::optional<decltype(body())> result;
  env.unlocked([&] { result.emplace(body()); });
  return *std::move(result);
}

template <class Body>
auto locked(Env& env, Body body) {
  std::optional<decltype(body())> result;
  env.locked([&]() LOCKED { result.emplace(body()); });
  return *std::move(result);
}

}  // namespace tidecp
