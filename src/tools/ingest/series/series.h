#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>

#include "tools/ingest/series/chains.h"
#include "tools/ingest/series/forerunners.h"

namespace tidecp::ingest {

// What the files before some file have left open.
struct Memory {
  std::shared_ptr<parsers::Past> past;

  // The first records of the logs that went into it. One of those must not be read with it, since
  // all its rows would pass for repeats.
  absl::flat_hash_set<uint32_t> marks;
};

// Carries connections from one file to the next, since a reply or a further record may lie there.
// A file gets the memory of the one before it in its chain once that has been parsed, and otherwise
// reads the files of the last day itself. Borrows what it is given. Thread-safe, but for arrange().
class Series {
 public:
  Series(const Plan& plan, const Neighbours& neighbours, Forerunners& forerunners)
      : plan_(plan), neighbours_(neighbours), forerunners_(forerunners) {}

  // Files whose rows cannot bear on one another are of no series. The catalog should have flagged
  // the first records of the new ones.
  void arrange(std::span<LogFile* const> files);

  // Files that are read in this order never wait for a later one. It is 0 for those of no series.
  size_t rank(const LogFile& file) const;

  bool has_next(const LogFile& file) const { return rank(file) > 0 && members_.at(&file).has_next; }

  // The next file of the series will wait for this one, until leave() or abandon().
  void announce(const LogFile& file);
  void await_turn(const LogFile& file);

  Memory take(const LogFile& file);

  // The followed files of several routers grow side by side, each with a memory of its own. So
  // their readers tell each other the starts of the flows that they count.
  using Starts = std::deque<parsers::Start>;

  // Says that the file's memory is about to change. Returns what it was told since the last call.
  Starts resume(const LogFile& file);

  // After a crash, the earliest file with a flow takes it for its own. So later files may hear of
  // it at once, and earlier ones only once it is stored.
  enum class Whom : uint8_t { kLater, kEarlier };
  void tell(const LogFile& file, const Starts& starts, Whom whom);

  // With `is_over`, the file's reader will not change it again.
  void leave(const LogFile& file, const Memory& memory, bool is_over);
  void abandon(const LogFile& file);

 private:
  struct Member {
    size_t rank = 0;
    size_t chain = 0;
    const LogFile* before = nullptr;
    bool has_next = false;
    bool is_among_routers = false;  // Its chain has concurrent logs.
    bool is_announced = false;
    std::condition_variable parsed;
  };

  struct Left {
    Memory memory;
    FileId id;
    uint64_t life = 0;
    bool is_over = false;
    bool was_taken = false;  // A later file has it as it is now.
  };

  // What the arrangement has been made from, for one file.
  using Basis = std::tuple<const LogFile*, FileId, uint64_t, std::vector<uint32_t>, int64_t>;

  void enrol(Chain chain, size_t number);
  void absorb_left(const LogFile& file, Memory& memory);
  Memory empty_memory(const LogFile& file) const;
  Memory rebuild(const LogFile& file) const;

  const Plan& plan_;
  const Neighbours& neighbours_;
  Forerunners& forerunners_;
  std::mutex mutex_;
  std::map<const LogFile*, Member> members_;
  std::map<const LogFile*, Left> left_;
  std::map<const LogFile*, Starts> told_;  // For each file whose reader may go on.
  std::vector<Basis> basis_;
  uint64_t arrangements_ = 0;
  absl::flat_hash_map<uint32_t, uint64_t>
      arrivals_;  // By first mark. Later ones have higher numbers.
};

}  // namespace tidecp::ingest
