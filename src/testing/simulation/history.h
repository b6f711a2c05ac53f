#pragma once

// What the clients sent and what they got, with true times.

#include <deque>
#include <set>

#include "serve/services.h"
#include "testing/simulation/verdict.h"

namespace tidecp::simulation {

struct Put {
  size_t content = 0;  // Which of the batch's contents was sent.
  Time began;
  Time ended = Time::max();
  std::optional<Code> error = Code::kUnavailable;
  Version version = 0;       // As acknowledged,
  Version next_by_then = 0;  // and the one after all that any node had applied at that moment.
  std::optional<Version>
      jumps_from;  // If its version is the first after a resume: the last before.
};

struct Batch {
  std::deque<tensor::Entries> contents;  // More than one if clients disagree about it.
  std::deque<Put> puts;

  // The earliest acknowledgement, or null.
  const Put* acknowledged() const {
    const Put* first = nullptr;
    for (const Put& put : puts) {
      if (!put.error && (first == nullptr || put.ended < first->ended)) first = &put;
    }
    return first;
  }
};

// Rows that are sent by a cursor.
struct Log {
  tensor::Entries rows{flows::kFlowModes};
  std::map<uint64_t, size_t> ends;  // By seq: where each admitted batch ended.
  std::vector<std::pair<uint64_t, Version>> acknowledged;  // Each seq, and its version.

  std::vector<Key> keys_of(size_t row) const {
    std::vector<Key> keys;
    keys.reserve(rows.keys.size());
    for (const std::vector<Key>& mode : rows.keys) keys.push_back(mode[row]);
    return keys;
  }

  void note_end(uint64_t seq, size_t end) {
    require(ends.try_emplace(seq, end).first->second == end, "batch {} of a log has two ends", seq);
  }
};

// A version document that was served.
struct Document : serve::VersionInfo {
  ledger::Coverage covers;
};

struct Read {
  serve::Query query;
  Time began;
  Time ended;
  Document info;
  double staleness_seconds = 0;
  Duration pinned_for{};

  bool is_latest() const { return !query.version && !query.allow_stale; }
};

// A whole factor that was served.
struct FactorRead {
  Version version = 0;
  int mode = 0;
  std::vector<Key> labels;
};

// A row that was served, alone or in a factor. It has no values if the label was not found.
struct RowRead {
  Version version = 0;
  int mode = 0;
  Key label;
  std::optional<std::vector<float>> values;
};

// A version that was said to be gone.
struct Loss {
  Version version = 0;
  Time at;
  bool rows_only = false;
  Time began;           // The read that found it gone.
  size_t outlives = 0;  // How many failures the version's coded rows should have outlived.
};

// The events that a node had as it served a version.
struct EventsRead {
  Time began;
  Time ended;
  bool is_stale = false;
  Version version = 0;
  findings::Events events;
  std::set<uint64_t> listed;  // The ids of that version's findings.
};

// The summed count of each cell.
using CellCounts = std::map<std::vector<Key>, double>;

// All the cells that a version stores before its window, as they were served.
struct ArchiveRead {
  Version version = 0;
  CellCounts cells;
};

struct History {
  std::map<ledger::BatchId, Batch> batches;
  std::map<std::string, Log> logs;  // By producer.
  std::vector<Read> reads;          // In the order in which they ended.
  std::vector<FactorRead> factors;
  std::vector<RowRead> rows;
  std::vector<ArchiveRead> archives;
  std::vector<Loss> losses;
  std::map<Version, Bytes> patterns;  // As each version first had them.
  std::vector<EventsRead> events;     // In the order in which they ended.
};

}  // namespace tidecp::simulation
