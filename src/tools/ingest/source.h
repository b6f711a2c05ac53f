#pragma once

#include "tools/ingest/files.h"
#include "tools/ingest/ingest.h"

namespace tidecp::ingest {

// One file in the course of an ingest: read when it has changed, and sent as far as it goes. A
// followed file keeps its descriptor while it is quiet, since a rotation may take its name away
// just after its last rows. Borrows what it is given. One thread at a time.
class Source {
 public:
  // How a file begins, and how much text it has.
  struct Glance {
    Pieces::Opening opening;  // Not empty.
    uint64_t bytes = 0;
  };

  Source(const Plan& plan, const Starts& starts, Destination& destination, Report& report);
  ~Source();

  // Notes where the file is now, and how it looks.
  void found(Found file);

  // Notes that the file is no longer among the paths. Returns whether it is still worth watching.
  bool lost();

  uint64_t bytes() const { return file_.stamp.bytes; }
  bool is_open() const { return open_ != nullptr; }
  bool is_blocked() const;
  bool needs_visit() const { return is_open() || closed_at_ != file_.stamp; }

  // Whether the next visit reads from the start of the file.
  bool starts_anew() const;

  // Nothing for a pipe, and for a file with no entry near its start.
  std::optional<Glance> glance() const;

  // Sends what there is. Reports a failure, and returns whether it was the cluster's, which other
  // files would meet too.
  bool visit(const std::atomic<bool>& stop);

 private:
  struct Open;

  void send(const std::atomic<bool>& stop);
  void drain(bool complete, const std::atomic<bool>& stop);
  void finish_truncated(const std::atomic<bool>& stop);
  void begin_again();
  void close();
  void say(std::string_view note);
  void complain(uint64_t line, std::string_view fault);
  void update_report();

  const Plan& plan_;
  const Starts& starts_;
  Destination& destination_;
  Report& report_;
  Found file_;
  std::optional<Time> lost_at_;  // Or when it last changed since then.
  std::unique_ptr<Input> input_;
  std::unique_ptr<Input> truncated_;  // The file itself, while `input_` finishes its earlier rows.
  std::unique_ptr<Open> open_;
  std::string header_;            // The last that was read.
  std::string inherited_header_;  // The one in force when the file was last truncated.
  Stamp read_at_;
  std::optional<Stamp> closed_at_;
  Totals now_;
  Totals reported_;
  uint64_t complained_up_to_ = 0;
};

}  // namespace tidecp::ingest
