#pragma once

#include <deque>

#include "tools/ingest/logs/log.h"

namespace tidecp::ingest {

// Finds the rows of one file that release 0.5.0 or an earlier one sent, which left no cursor.
//
// Those releases sent a log as seq 0, 1, 2 and so on of a producer that is named after its first
// entry. A receipt has a count and a digest, so it shows whether a whole batch matches and nothing
// about a part of one. Where that leaves it open which rows were sent, the file is refused. Borrows
// what it is given. One thread at a time.
class OldLogs {
 public:
  // `header` is the one that the file begins under, if it has none of its own.
  OldLogs(Run& run, std::string header, Log::Listener& listener)
      : run_(run), header_(std::move(header)), listener_(listener) {}

  // Marks the next records of the file, and returns how many of them it could. With `is_all` no
  // more follow. Throws kInvalid if the first of them may or may not have been sent.
  size_t mark(std::span<Record> records, bool is_all);

  bool has_refused() const { return has_refused_; }

 private:
  // How some flows compare with one producer's receipts.
  struct Trial {
    enum class Outcome : uint8_t { kDiffers, kOpen, kSame };

    uint64_t matched = 0;  // Entries, in whole receipts.
    Outcome outcome = Outcome::kOpen;
    const std::vector<Receipt>* receipts = nullptr;
  };

  bool mark_one(std::span<Record> records, bool is_all);
  bool may_leave_at(const Record& record) const;
  uint64_t name_of(const Record& record) const;
  void check(Record& record);
  bool begin(std::span<Record> records, bool is_all);
  std::optional<Trial> best_trial(std::span<const uint64_t> names, Records records, bool is_all);
  const std::vector<Receipt>& receipts_of(const std::string& producer);
  bool is_known(uint64_t name) const { return run_.catalog.old_producers().contains(name); }
  [[noreturn]] void refuse(uint64_t line) const;

  Run& run_;
  std::string header_;
  Log::Listener& listener_;
  std::map<std::string, std::vector<Receipt>> receipts_;

  // Since the last header.
  uint64_t records_ = 0;
  uint64_t flows_ = 0;
  std::vector<uint64_t> other_names_;  // The known ones that its first rows have in other readings.
  absl::flat_hash_set<uint64_t>
      taken_;  // The logs that it has begun, whose first flows may repeat.

  std::deque<Receipt> unchecked_;  // Of the log that is being compared.
  Receipt checked_;                // What the file has given toward the first of them.
  uint64_t next_seq_ = 0;
  uint64_t first_line_ = 0;  // Of the last such log below the last header, or 0.
  bool has_refused_ = false;
  bool follows_old_log_ = false;
};

}  // namespace tidecp::ingest
