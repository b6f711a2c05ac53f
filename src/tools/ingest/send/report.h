#pragma once

#include <cstdio>
#include <mutex>

#include "base/types.h"
#include "tools/parsers/tally.h"

namespace tidecp::ingest {

struct Totals {
  parsers::Tally tally;
  uint64_t safe = 0;             // Of the tally's entries, those that the cluster has.
  uint64_t sent = 0;             // Of those, the ones that it has from this run.
  uint64_t unsure = 0;           // Of those, the ones that may or may not begin a connection.
  uint64_t outside_window = 0;   // Of the sent, the ones that are not modelled.
  uint64_t outside_history = 0;  // Of those, the ones that are not stored either.
  uint64_t bytes = 0;            // Read so far, of `expected_bytes`.
  uint64_t expected_bytes = 0;
  uint64_t messages = 0;
  uint64_t files = 0;
  uint64_t failed_files = 0;
  uint64_t other_logs = 0;

  // Adds `now` less `before`.
  void advance(const Totals& before, const Totals& now);
  std::string summary() const;
};

// Tells the user how an ingest is going: messages, under which a progress bar stays. Thread-safe.
class Report {
 public:
  Report(FILE* out, bool with_bar) : out_(out), with_bar_(with_bar) {}

  void say(std::string_view message);
  void advance(const Totals& before, const Totals& now);
  void add(const Totals& more) { advance({}, more); }

  // Takes the bar away.
  Totals finish();

 private:
  void write(const std::string& text);
  void draw();
  void erase();

  FILE* const out_;
  const bool with_bar_;
  const Time start_ = std::chrono::steady_clock::now();
  std::mutex mutex_;
  Totals totals_;
  Time drawn_;
};

}  // namespace tidecp::ingest
