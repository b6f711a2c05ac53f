#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "tools/ingest/send/destination.h"
#include "tools/ingest/send/plan.h"
#include "tools/ingest/send/report.h"
#include "tools/parsers/departed.h"
#include "tools/parsers/handover.h"

namespace tidecp::ingest {

// Finds the flows that another follower may count, from another router's log. Each keeps a sample
// of its recent flows in a cursor with no rows, and writes that before it reads the others'. An
// observer whose flows keep showing there *yields*: all its rows are unsure. See
// journal/separate-followers.md. Borrows what it is given. Thread-safe.
class Followers {
 public:
  Followers(Destination& destination, const Plan& plan, Report& report)
      : destination_(destination), plan_(plan), report_(report) {}

  // The records of those new flows that are unsure, in order. `device` is any of their log.
  std::vector<uint64_t> doubt(const std::deque<parsers::Start>& starts, uint32_t device,
                              std::string_view header);

 private:
  using Entry = parsers::Handover::Starts::Entry;

  // A stored format.
  struct Listed {
    Entry flow;
    bool is_unsure = false;
  };

  // Of the logs with one header.
  struct Feed {
    std::string prefix;
    Slot own;
    absl::flat_hash_set<std::string> inherited;   // The samples that it found at first.
    std::vector<std::pair<Listed, Time>> sample;  // Those with the lowest keys, and when they came.
    absl::flat_hash_map<uint64_t, std::vector<Listed>> others;
    Time exchanged_at;
  };

  // The keys of an observer's last flows that another follower had counted, and when that showed.
  struct Observer {
    std::vector<uint64_t> copies;
    Time copied_at;
  };

  void list(Feed& feed);
  void put(Feed& feed, int64_t time);
  static const Listed* copy_of(const Feed& feed, const Entry& own);
  bool note(const Feed& feed, const Entry& own);
  void judge(const Feed& feed, std::span<Listed> flows);
  bool yields(uint16_t observer);

  Destination& destination_;
  const Plan& plan_;
  Report& report_;
  std::mutex mutex_;
  std::map<std::string, Feed, std::less<>> feeds_;
  absl::flat_hash_map<uint16_t, Observer> observers_;  // All of this run.
  bool has_warned_ = false;
};

}  // namespace tidecp::ingest
