#pragma once

#include <map>
#include <string>

namespace tidecp::ingest {

// Counts how often symbolic links are pointed anew, which looks once a second cannot tell. Without
// inotify it counts nothing. One thread at a time.
class LinkMoves {
 public:
  LinkMoves();
  LinkMoves(const LinkMoves&) = delete;
  ~LinkMoves();

  // The moves of the link since the last call for it.
  size_t take(const std::string& link);

 private:
  const int fd_;
  std::map<std::pair<int, std::string>, size_t> moves_;  // By the folder's watch and the name.
};

}  // namespace tidecp::ingest
