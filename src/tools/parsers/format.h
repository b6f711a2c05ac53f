#pragma once

#include <memory>

#include "base/error.h"
#include "flows/field.h"
#include "flows/schema.h"
#include "tensor/columns/values.h"
#include "tools/parsers/columns.h"
#include "tools/parsers/ends.h"
#include "tools/parsers/limits.h"
#include "tools/parsers/sighting.h"
#include "tools/parsers/site_map.h"

namespace tidecp::parsers {

// As Options::year, the last year in which a date has come.
inline constexpr std::string_view kRecentYear = "recent";

// How to read logs: what the cluster holds, and what the user said.
struct Options {
  flows::Schema schema;
  tensor::Values values = tensor::Values::kLog1p;
  Mapping mapping;
  std::vector<std::string> fields;  // The columns of a table that has no header.
  flows::TimeReader times;
  std::string year;  // Of syslog's dates that name none: a number, kRecentYear or nothing.

  // Sends ICMP and the like, with port 0. It is off because such rows have no place in the mode of
  // ports, so turn it on to see sweeps of pings. See journal/collectors.md.
  bool portless = false;

  // Sends every record, also of other events and repeated ones. It is off because one connection
  // then counts many times, and may look like a beacon. Turn it on if each record of a log is a
  // flow. See journal/records-and-connections.md.
  bool all_records = false;

  std::optional<bool> one_way;  // Whether to leave out replies. If unset, the columns tell.

  std::shared_ptr<const SiteMap> site_map;  // If set, each flow gets its exporter's site.

  Limits limits;

  // Those of a flow's cell.
  int modes() const { return site_map ? kSiteMode + 1 : schema.modes(); }
};

// What one line holds.
struct Row {
  enum class Kind : uint8_t {
    kNothing,  // A header, a comment or a blank.
    kEntry,
    kPortless,
    kZero,
    kOther,   // A record of something other than a flow, such as a DNS query or an alert.
    kRepeat,  // It is marked as a further record of a connection.
    kSeveral,
    kBroken,
    kUnmapped,  // A flow whose exporter has no site. Unless it was sent, no later row may be.
    kUnclosed,  // It ends inside quotes or braces, so the next line may go on with it.
  };

  // Zeek leaves unset members out of its JSON, so a row of another log may name only the ends of
  // its connection. So does a row of conn that was cut down. Only the rest of the log can tell.
  enum class Zeek : uint8_t { kNeither, kBare, kAsWritten };

  Kind kind = Kind::kNothing;
  Zeek zeek = Zeek::kNeither;
  std::array<Key, kMaxModes> cell;
  double count = 1;
  uint64_t seconds = 0;              // A flow's time before it is binned.
  std::optional<Sighting> sighting;  // If other rows may be of the same connection. For kZero,
                                     // it says that a device had no flow at some time.
  Ends ends;                         // Those of the sighting.
  std::string_view text;             // Its part of the line, if it is one of several.
  std::vector<Row> rows;             // Those of a line that has several.
  std::string fault;
  bool is_torn = false;  // It is too broken to tell what kind of record it was.

  template <class... Args>
  static Row broken(fmt::format_string<Args...> format, Args&&... args) {
    return {.kind = Kind::kBroken, .fault = fmt::format(format, std::forward<Args>(args)...)};
  }

  template <class... Args>
  static Row torn(fmt::format_string<Args...> format, Args&&... args) {
    Row row = broken(format, std::forward<Args>(args)...);
    row.is_torn = true;
    return row;
  }
};

// How far the dates of a log have got, where they name no year.
struct LogDate {
  uint32_t year = 0;
  int month = 0;
  bool is_new_year = false;  // January 1.
  uint32_t year_before = 0;  // These two are of the last date in another month.
  int month_before = 0;
};

// Reads one log's lines, in order. Borrows its Options.
class Format {
 public:
  virtual ~Format() = default;

  virtual Row parse(std::string_view line) = 0;

  // For JSON inside syslog: the host that has sent the next lines. It is borrowed.
  virtual void set_host(std::string_view /*host*/) {}

  // One that reads the next lines as this one would. Once a log has given an entry, few lines
  // change how later ones are read, so clones can parse ahead until then.
  virtual std::unique_ptr<Format> clone() const = 0;

  // After a log's first entry, two formats with equal states read any line alike.
  virtual uint64_t state() const { return 0; }

  // That of the last such line.
  virtual std::optional<LogDate> date() const { return {}; }

  // Why the lines so far cannot begin a log, or empty.
  virtual std::string doubt() const { return {}; }
};

// Tables with any separator, Zeek's among them.
std::unique_ptr<Format> make_table_format(const Options& options);

// JSON objects, each on one line or between lines that hold only its braces.
std::unique_ptr<Format> make_json_format(const Options& options);

// The messages of firewalls, with or without the header of syslog. Their years go on from `date`.
std::unique_ptr<Format> make_message_format(const Options& options,
                                            std::optional<LogDate> date = {});

// Azure's flow logs, which pack their records into strings.
std::unique_ptr<Format> make_azure_format(const Options& options);

// FROSTT's .tns: a label for each mode and then a value.
std::unique_ptr<Format> make_tns_format(const Options& options);

}  // namespace tidecp::parsers
