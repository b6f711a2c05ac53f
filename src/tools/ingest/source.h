#pragma once

#include "tools/ingest/files.h"
#include "tools/ingest/ingest.h"

namespace tidecp::ingest {

// One file in the course of an ingest: opened when it has changed, sent as far as it goes, and
// closed once it is complete. Borrows what it is given. One thread at a time.
class Source {
 public:
  Source(const Plan& plan, Destination& destination, Report& report);
  ~Source();

  // Notes where the file is now, and how it looks.
  void found(Found file) { file_ = std::move(file); }

  uint64_t bytes() const { return file_.stamp.bytes; }
  bool is_open() const { return open_ != nullptr; }
  bool needs_visit() const { return is_open() || closed_at_ != file_.stamp; }

  // Sends what there is. Reports a failure, and returns whether it was the cluster's, which other
  // files would meet too.
  bool visit(const std::atomic<bool>& stop);

 private:
  struct Open;

  void send(const std::atomic<bool>& stop);
  void complain(uint64_t line, std::string_view fault);
  void update_report();

  const Plan& plan_;
  Destination& destination_;
  Report& report_;
  Found file_;
  std::unique_ptr<Open> open_;
  std::optional<Stamp> closed_at_;
  Totals now_;
  Totals reported_;
  uint64_t complained_up_to_ = 0;
};

}  // namespace tidecp::ingest
