#pragma once

#include "tools/ingest/read/files.h"
#include "tools/ingest/read/handle.h"

namespace tidecp::ingest {

// Some file systems and packers round a file's time.
inline constexpr Duration kTimeStampSlack = 2s;

// A file as it was at the last look.
struct Watched : Found {
  SharedHandle handle;  // Null where descriptors are short.
  Mark mark;            // Of its end.
  uint64_t life = 0;    // How often it has been truncated.
  std::string head;     // The start of its text, with the first line, if rotation may matter.
  uint64_t text_bytes = 0;
  std::string log;  // The path of the live log that it is, or was rotated from.

  bool is_live = false;
  bool is_wanted = false;    // Otherwise it only shows how the files beside it begin or end.
  bool is_rotated = false;   // Out of the paths, where a later run would not find it.
  bool awaits_copy = false;  // It was truncated, and what it held has not turned up yet.
  bool is_lost = false;      // It stands for a life of which no whole copy turned up.

  // The same file, also if it has been renamed. Throws kIo.
  SharedHandle open() const;

  bool has_writer() const;
};

// Sets the file's `head` and `text_bytes`.
void read_head(const SharedHandle& handle, Watched& file);

bool is_whole_head(std::string_view head);

// Whether the head has more than a header and comments.
bool has_rows(std::string_view head);

// Whether `file` has all that a log held before it was truncated.
bool is_copy(const Watched& file, const Watched& life);

// Whether the live log still has the text of `file`, as far as can be seen without unpacking it.
bool still_has(const Watched& live, const Watched& file);

}  // namespace tidecp::ingest
