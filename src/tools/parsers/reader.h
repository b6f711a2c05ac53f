#pragma once

#include <forward_list>
#include <set>

#include "tools/parsers/complaints.h"
#include "tools/parsers/connections.h"
#include "tools/parsers/guest_rows.h"
#include "tools/parsers/parsed_lines.h"

namespace tidecp::parsers {

// A row of a log, whether or not it counts. Headers, comments and torn lines are none.
struct Record {
  std::string_view text;    // Without its line end. It lasts as long as the text that was read, and
                            // until the next call.
  uint64_t line = 0;        // The last of its lines.
  uint64_t seconds = 0;     // Its time if it names a flow and is no report, and otherwise zero.
  std::string_view header;  // Only for the first record under a header, or "[" in an array. It
                            // lasts as `text` does.
  const Fingerprint* fingerprint =
      nullptr;  // If another thread has made it. It lasts as `text` does.

  // Why its flow has no site, or null. It lasts as long as the reader.
  const std::string* unmapped = nullptr;
};

struct Output {
  std::vector<Record> records;
  std::vector<Flow> flows;  // In the order of their records, which an earlier call may have given.
};

// Reads one log, in whichever format its first lines show. The records and flows follow from its
// bytes and its past alone, however those bytes are cut into calls, but for Connections::pause().
// Borrows its options. One thread at a time.
class Reader {
 public:
  struct Setup {
    std::string name;    // Of the file, or empty.
    std::string header;  // For a table that rotation has parted from its own.
    Complaints::Listener complain;
    std::shared_ptr<Past> past;  // That of the log before this one, or null.

    // As for Connections, with the log's header. They may be empty.
    std::function<std::vector<Handover>(const Span& start, std::string_view header)> recall;
    std::function<void(uint32_t name, std::span<const Start> flows, std::string_view header)>
        announce;
    std::function<bool(const Sighting& end, std::string_view header)> has_begins;
    std::function<std::shared_ptr<const CountedLate>(int64_t day, std::string_view header)>
        counted_late;

    // As for Connections.
    uint64_t most_waiting = kLongWait;
    bool is_live = false;

    std::optional<LogDate> date;  // Where the log before this one ended.
  };

  Reader(const Options& options, Setup setup);
  Reader(const Reader&) = delete;

  // Reads the next lines, of which the last needs no ending, and appends to `out`. Throws kInvalid
  // if this is not a log that can be read.
  void read(std::string_view text, Output& out);

  // Says what the next calls of read() will get, so that other threads can parse it meanwhile. The
  // texts must last until then, or as long as the reader.
  void expect(std::span<const std::string_view> texts);

  // For rows that come parsed, in place of read(). The row must not be broken.
  void add(Row& row, Output& out);

  // The log has ended, so its flows wait no longer. Throws kInvalid if no row could be read.
  void finish(Output& out);

  // Every flow of so many records has been given.
  uint64_t settled() const;

  uint64_t lines() const { return lines_; }
  const Tally& tally() const { return tally_; }
  std::string_view header() const { return header_; }
  const Format& format() const { return *format_; }

  // What the line would hold if it came next.
  Row peek(std::string_view line) const;

  // The reasons why the log must fail, although the rest of it is read. Each is given once.
  std::vector<std::string> take_faults();

  // For the next log of the series. Null if no row so far could bear on another.
  const std::shared_ptr<Past>& past() const { return connections_.past(); }
  const Connections& connections() const { return connections_; }
  Connections& connections() { return connections_; }

 private:
  // The lines of a row that is inside quotes or braces so far.
  struct Unclosed {
    std::string text;
    uint64_t first_line = 0;
    uint64_t lines = 0;
  };

  void prefetch() const;
  void read_around_zeros(std::string_view line, Output& out);
  void read_line(std::string_view line, Row* parsed, Output& out);
  void read_guests(Output& out);
  void choose_format(std::string_view line);
  void try_as_message(std::string_view line, Row& row);
  void continue_row(std::string_view line, Output& out);
  void take(Row& row, std::string_view text, Output& out);
  void take_nothing(std::string_view line);
  void notice_unread_part(std::string_view line);
  bool is_other_zeek_record(const Row& row, Output& out);
  void count_broken(uint64_t line, std::string_view fault);
  void give_up_row();
  void give_up_row(std::string_view fault);
  [[noreturn]] void refuse() const;

  const Options& options_;
  const std::optional<LogDate> date_before_;
  std::string header_;
  std::unique_ptr<Format> format_;
  Tally tally_;
  Connections connections_;
  ParsedLines parsed_;
  Complaints complaints_;
  std::vector<std::string> faults_;
  std::set<std::string> unmapped_;

  char ending_ = 0;  // Known once the first line is.
  uint64_t lines_ = 0;
  uint64_t records_ = 0;
  uint64_t torn_ = 0;  // Of the broken rows.
  Unclosed unclosed_;
  GuestRows guests_;
  std::forward_list<std::string> joined_;  // The text that this call's records need besides.
  std::string unread_line_;                // The line above, if it is broken or a comment.
  bool has_format_ = false;                // A row has shown that `format_` is right.
  bool follows_header_ = false;
  bool opens_array_ = false;
  bool bare_rows_are_others_;  // Zeek's bare rows are of a log other than conn.
};

}  // namespace tidecp::parsers
