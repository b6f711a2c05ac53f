#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "tools/ingest/read/handle.h"

namespace tidecp::ingest {

// Notes how far files get before they are truncated, by looking at each write. A rotation by copy
// and truncate drops what is written between its two steps, and looks once a second would seldom
// see that. A write that is gone before even this can look still shows in the number of the file's
// events. Without inotify it notes nothing. Thread-safe.
class LastMarks {
 public:
  // A file's text, up to its first truncation.
  struct Life {
    Mark mark;
    Bytes head;                     // Its first bytes, if it has grown.
    bool has_unseen_write = false;  // Or it may have one, which no copy beside it would have.
  };

  LastMarks();
  ~LastMarks();

  // Follows the file on from `mark`, for as long as the caller keeps its handle. Returns what has
  // become of the text of the call before.
  Life exchange(const SharedHandle& handle, Mark mark);

 private:
  // What a file's events show. A change is a write or a truncation, which inotify reports alike.
  struct Events {
    std::optional<int> changes;  // Since the last copy beside it, up to three.
    bool is_open = false;        // Its last event of the two kinds was an open, and not a close.
    bool was_read = false;       // Or copied, since the last change.
    bool is_held = false;        // The copy's maker has yet to close it.
    bool is_vouched = false;     // That one closed it after one change, which was the truncation.

    // These are of the events since the last look.
    struct {
      bool has_changed = false;
      bool has_copy = false;
      bool was_refilled = false;  // It was changed, read and changed again.
    } news;

    // Whether a write may lie between the copy and the truncation, given so many behind that.
    bool may_hide_write(int later_writes) const {
      return !is_vouched && changes > 1 + later_writes;
    }

    void add(uint32_t mask);
    void add_copy();
  };

  using Stem = std::pair<int, std::string>;  // A folder's watch, and a name without its ending.

  struct File {
    std::weak_ptr<const Handle> handle;
    Life life;
    std::string name;
    Events events;
    bool is_over = false;  // It was seen with the text of its next life.
  };

  void run(const std::stop_token& stop);
  void catch_up();
  std::set<int> read_events();
  void note_sibling(int folder, std::string_view name);
  bool look(int watch);

  const int fd_;
  std::mutex mutex_;
  std::map<int, File> files_;
  std::set<std::pair<Stem, int>> stems_;  // With the file's watch.
  std::jthread thread_;
};

}  // namespace tidecp::ingest
