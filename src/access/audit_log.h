#pragma once

// Who changed or queried what. Each node logs the requests that it serves, as lines of JSON.

#include <map>
#include <set>
#include <string>

#include "base/wire.h"
#include "env/env.h"

namespace tidecp::access {

struct Request {
  std::string who;  // Empty in a cluster without credentials.
  std::string method;
  std::string target;
  std::string body;
  std::string error;  // Why it was refused or failed. Empty in the line that precedes the work.
  size_t further_body_bytes = 0;  // Beyond those in `body`.
};

// A line begins with its id, which is its time, node and count at a fixed width. So lines sort by
// time as text.
using Lines = std::set<std::string>;
std::string_view id_of(std::string_view line);

// Selects the first lines that match, until they number `limit` or reach `most_bytes`.
struct Selection {
  std::string after;  // An id.
  uint64_t from = 0;  // In epoch seconds, as is `to`, which is not included.
  uint64_t to = UINT64_MAX;
  std::string who;  // Empty for everyone.
  uint32_t limit = 0;
  // Zero for no limit, as from a node of 0.6.0, which takes a short reply for the last.
  wire::Added<uint64_t> most_bytes;

  bool trim(Lines& lines) const;  // Returns whether they fill the selection.
};

// A series of files in the node's folder. Once they pass `most_bytes`, those who have written most
// lose their oldest lines, so nobody's flood pushes out another's share. Use it under the node's
// lock.
class AuditLog {
 public:
  static constexpr size_t kMostBodyBytes = size_t{16} << 10;

  AuditLog(Env& env, NodeId self, std::string_view series, uint64_t most_bytes);

  // Throws kFull or kIo.
  void append(const Request& request, bool sync);

  void trim();  // Brings the files of an earlier run within the limit. Throws kFull or kIo.

  // Adds to `lines`, and trims them.
  void select(const Selection& selection, Lines& lines);

 private:
  // The times in a file that is no longer written, so that a search can pass it over.
  struct Times {
    uint64_t first = UINT64_MAX;
    uint64_t last = 0;
  };

  class Turn;
  using BytesByName = std::map<std::string, uint64_t, std::less<>>;

  std::map<uint64_t, std::string> files() const;
  void start_file();
  void make_room();
  BytesByName excess();
  void thin(std::span<const std::string> names, BytesByName& excess);
  void for_each_line(
      File& file, absl::FunctionRef<void(std::string_view)> visit,
      absl::FunctionRef<void()> after_piece = [] {});
  std::string line_of(const Request& request);
  Times scan(File& file, const Selection& selection, Lines& lines);

  Env& env_;
  const NodeId self_;
  const std::string series_;
  const uint64_t most_bytes_;
  std::unique_ptr<Signal> turn_ended_;
  bool is_in_use_ = false;  // Calls to the disk release the lock, so writers take turns.
  std::shared_ptr<File> newest_;
  uint64_t newest_bytes_ = 0;
  uint64_t count_ = 0;
  uint64_t thinnings_ = 0;
  std::map<std::string, Times> times_;
  std::map<std::string, BytesByName> writers_;  // Of files that are no longer written.
};

}  // namespace tidecp::access
