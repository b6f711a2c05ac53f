#pragma once

// The limits that docs/api.md states.

#include <array>
#include <filesystem>
#include <string_view>

#include "base/types.h"

namespace tidecp::serve {

// Kinds of request. Each has threads and memory of its own, so that no kind can starve another.
enum class Work : uint8_t {
  kInstant,    // It never waits, so the event loop answers it, however busy the threads are.
  kHandshake,  // Of TLS, which takes as long as a hundred requests.
  kStatus,
  kMetrics,
  kRead,       // Hundreds run at once, so none may make more than a piece of a long reply.
  kProducers,  // What a sender reads as it starts, which may be a page of a megabyte.
  kList,  // A read whose reply may be megabytes, and several times that while it is being made.
  kKnownGood,  // Each reply is the whole list, and each change copies it under the node's lock.
  kExport,
  kDrillDown,
  kQuery,
  kBatch,
  kSpool,   // Moving a body to the disk or back.
  kSignIn,  // It needs no token, and waits for the identity provider.
};

// How a node shares itself among its clients. Tests shrink the members that are not constants.
struct ConnectionPolicy {
  struct Allowance {
    std::string_view name;
    size_t threads;    // Handlers that may run at once.
    size_t mebibytes;  // Bodies on their way in, and replies on their way out.

    // What one handler may take while it runs, if that is much. A small node runs fewer of those.
    size_t working_mebibytes = 0;
  };

  // The part of a node's memory limit that its clients get, and the policy that keeps them to it.
  static uint64_t share_of(uint64_t memory_limit);
  static ConnectionPolicy within(uint64_t memory_limit);
  uint64_t bytes() const;
  size_t threads_for(Work kind) const { return work[static_cast<size_t>(kind)].threads; }

  // Gives the spool its folder, and its part of the node's limit on the disk, unless that is 0.
  void spool_in(const std::filesystem::path& folder, uint64_t disk_limit);

  // In the order of Work. A batch's handler sleeps until its round, so there must be many.
  std::array<Allowance, 14> work = {{{"requests", 1, 32},
                                     {"new connections", 8, 0},
                                     {"requests for its status", 32, 16},
                                     {"requests for its metrics", 8, 16, 8},
                                     {"reads", 512, 32},
                                     {"reads of producers and cursors", 64, 16, 4},
                                     {"reads of long lists", 4, 32, 12},
                                     {"requests for the known-good list", 2, 16, 8},
                                     {"exports", 4, 240, 4},
                                     {"drill-downs", 2, 16, 8},
                                     {"queries", 16, 64, 8},
                                     {"batches", 4096, 192},
                                     {"stalled uploads", 4, 0},
                                     {"sign-ins", 32, 1}}};

  // The tokens that are bound to the same sites get one in so many threads of each kind.
  static constexpr size_t kBoundThreadsOneIn = 4;

  // At once. The other threads are for those that have lost their place, and are ending.
  size_t sign_ins = 16;
  size_t sign_ins_of_one_origin = 4;

  size_t header_mebibytes = 32;  // Of all the headers that are half read or large.
  size_t entry_mebibytes = 512;  // Of all batches, from their decoding to their admission.

  // Taking memory back from a slow client takes a second. Ordinary batches have memory of their
  // own, so that they do not wait for that when large ones stall.
  size_t small_body_bytes = size_t{2} << 20;
  size_t small_body_mebibytes = 128;

  // While stalled uploads hold up others, batches are read to a file in this folder, if there is
  // one. The file takes more than a node can receive in the second that it takes to tell a stall.
  std::filesystem::path spool_folder;
  size_t spool_mebibytes = 2048;

  // With more connections, or fewer free descriptors, those silent for longest are closed.
  size_t connections = 32'768;
  static constexpr int kSpareDescriptors = 256;
  static constexpr int kSureDescriptorsOneIn = 16;  // Clients get so many under any limit.

  // A request gets `patience` for its header, for each wait for room, and for its body. The body
  // gets a further second for each kSlowestBytesPerSecond that has arrived.
  Duration patience = 20s;
  Duration idle = 120s;      // Between requests, and between the steps of a reply.
  Duration slow_after = 1s;  // A client is slow once a transfer has waited this long for it.
  static constexpr Duration kLinger = 5s;
  static constexpr Duration kLongestFinish = 10min;  // For the last downloads of a node that stops.
  static constexpr Duration kTick = 200ms;           // How often these times are checked.
  static constexpr size_t kSlowestBytesPerSecond = size_t{32} << 10;

  // A connection moves up to kStepBytes in one call, and then lets the others have their turn.
  static constexpr size_t kFirstReadBytes = size_t{4} << 10;
  static constexpr size_t kStepBytes = size_t{256} << 10;
  static constexpr int kCallsInARow = 8;
  static constexpr int kAcceptsInARow = 64;
  static constexpr int kUnsentBytes = 128 << 10;  // That the kernel may hold for a connection.
  static constexpr size_t kUnreadBytes = size_t{512} << 10;  // And the kernels of both ends.
};

inline constexpr size_t kMaxHeaderBytes = size_t{32} << 10;
inline constexpr size_t kMaxHeaderFields = 256;
inline constexpr size_t kMaxBodyBytes = size_t{64} << 20;
inline constexpr size_t kMaxQueryBytes = size_t{4} << 20;  // The body of a kQuery.
inline constexpr size_t kMaxJsonBytes = size_t{64} << 10;  // Any other body that is JSON.
inline constexpr size_t kMaxPageBytes = size_t{8} << 20;   // Of a page's items, while it is made.

// A resend must not be refused, and waits this long to be decoded.
inline constexpr Duration kPatience = 20s;

inline constexpr size_t kMaxProducerBytes = 128;
inline constexpr uint64_t kMaxSeq = (uint64_t{1} << 63) - 1;
inline constexpr double kMaxPinSeconds = 3600;
inline constexpr uint64_t kMaxTop = 1000;
inline constexpr uint64_t kMaxCells = 10'000;  // In a page of one host's, or of a query's rows.

}  // namespace tidecp::serve
