#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "tools/ingest/series/log_file.h"

namespace tidecp::ingest {

// How the files of this run begin, any of which may turn up inside another. Borrows the files and
// the options. Thread-safe, but for reset().
class Neighbours {
 public:
  explicit Neighbours(const parsers::Options& options) : options_(options) {}

  void reset(std::span<const LogFile* const> files);

  // The files whose first record has this mark.
  std::span<const LogFile* const> beginning_with(uint32_t mark) const;

  // Whether a file other than `own` holds just the records above the cursor.
  bool has_file_of(const Cursor& cursor, const LogFile* own) const;

  // Notes the files that begin as `records` do, which `own` has among rows that were sent.
  void note_excerpts(Records records, const LogFile& own);

  // If `records` begin as one of those files does, the path of the file that has it. Else empty.
  std::string excerpted_from(Records records) const;

 private:
  const parsers::Options& options_;
  absl::flat_hash_map<uint32_t, std::vector<const LogFile*>> by_mark_;

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint32_t, std::vector<std::pair<Opening, std::string>>> excerpts_;
};

}  // namespace tidecp::ingest
