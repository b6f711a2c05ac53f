#pragma once

#include "tools/ingest/read/lines.h"
#include "tools/ingest/read/record.h"

namespace tidecp::ingest {

// Turns an Input into records, each with its flow. Borrows the input and the options. One thread at
// a time.
class Scanner {
 public:
  struct Setup {
    parsers::Reader::Setup reader;
    bool skips_line = false;  // The first line is the end of one that began in another file.
    bool keeps_rows = false;  // As for a Record.

    // Release 0.5.0 counted each record of a connection. This reads so too, for `old_digest`.
    bool counts_old_repeats = false;
  };

  // What the end of the input means.
  enum class End : uint8_t {
    kPause,  // More may come, so an unended line and the flows that wait are held back.
    kEnd,    // They are judged, and given if the input shows no sign of going on.
    kCut,    // The same, but an unended line is known to be cut short.
    kAny,    // They are given whatever they are. Such records are compared, and never sent.
  };

  Scanner(Input& input, const parsers::Options& options, Setup setup);

  // Reads some lines. Returns false if there were none for now. Throws kInvalid if this is not a
  // log that can be read.
  bool read(End end);

  // The records whose flows are known, and which have not been dropped. They last until the next
  // read().
  std::span<Record> window();
  void drop(size_t count);
  uint64_t position() const { return first_; }  // The number of the records that were dropped.

  // Whether the log is over, so that the window will have no more.
  bool has_ended() const { return has_ended_; }

  // Whether read() may give records that have waited, although there are no new lines.
  bool is_overdue();

  // Throws kInvalid if all rows so far are broken. No read() may follow.
  void require_a_row();

  parsers::Tally tally() const;
  Lines& lines() { return lines_; }
  parsers::Reader& reader() { return reader_; }

 private:
  bool pause();
  void parse(std::string_view text);
  void read_last_line(std::string_view line, End end, Writer writer);
  bool is_message(std::string_view line) const;
  std::string_view doubt_about(std::string_view line, End end, Writer writer) const;
  void collect();
  uint64_t digest_of(const parsers::Flow& flow) const;
  void drop_half_line();

  Input& input_;
  const parsers::Options& options_;
  const parsers::Complaints::Listener complain_;
  const bool keeps_rows_;
  bool skips_line_;
  Lines lines_;
  parsers::Reader reader_;
  parsers::Output output_;
  parsers::Options old_options_;
  std::optional<parsers::Reader> old_reader_;
  parsers::Output old_output_;
  std::vector<Record> records_;
  uint64_t base_ = 0;   // The number of the first of `records_`.
  uint64_t first_ = 0;  // The number of the window's first.
  uint64_t last_seconds_ = 0;
  uint64_t lines_left_ = 0;
  uint64_t halves_ = 0;
  Time paused_at_;
  bool may_have_half_ = false;  // Line 1 begins with an unusual time.
  bool has_ended_ = false;
};

}  // namespace tidecp::ingest
