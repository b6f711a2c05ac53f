#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "tools/ingest/handle.h"

namespace tidecp::ingest {

// Notes how far files get before they are truncated, by looking at each write. A rotation by copy
// and truncate drops what is written between its two steps, and looks once a second would seldom
// see that. Without inotify it notes nothing. Thread-safe.
class LastMarks {
 public:
  LastMarks();
  ~LastMarks();

  // Follows the file on from `mark`, for as long as the caller keeps its handle. Returns how far
  // the text of the call before has got, which is where it ended if it has been truncated since.
  Mark exchange(const SharedHandle& handle, Mark mark);

 private:
  struct File {
    std::weak_ptr<const Handle> handle;
    Mark mark;
  };

  void run(const std::stop_token& stop);
  void advance(int watch);

  const int fd_;
  std::mutex mutex_;
  std::map<int, File> files_;
  std::jthread thread_;
};

}  // namespace tidecp::ingest
